"""A Spark that plans for itself rewrites a table's rows. Its report of the scan is lost, and a row is deleted before it commits.

The row comes back, since the requests that are left are those of a job that only writes. --control lets the report arrive.
"""

import threading

from kit import relayed
from rig import CONTROL, attempt, run
from rig.engines import Spark


def case(site):
    def relay(data):
        line = data.partition(b"\r\n")[0]
        if line.startswith(b"POST ") and b"/metrics HTTP" in line and not CONTROL:
            raise ConnectionResetError
        if line.startswith(b"POST ") and b"/tables/t HTTP" in line and not deleted.is_set():
            node.write("t", {"id": [1]}, kind="deletes")
            deleted.set()
        yield data

    node, deleted = site.node(), threading.Event()
    node.create("t", {"id": "long", "status": "string"}, key=["id"])
    node.write("t", {"id": [1, 2], "status": ["new", "new"]})
    spark, uri = Spark(node), relayed(node, relay) + "/iceberg"
    for option, value in {"": "org.apache.iceberg.spark.SparkCatalog", ".type": "rest", ".uri": uri, ".warehouse": "manifests,upserts"}.items():
        spark.sql(f"SET spark.sql.catalog.own{option}={value}")
    said = attempt(lambda: spark.sql("INSERT INTO own.default.t SELECT id, 'checked' FROM own.default.t"))
    assert deleted.is_set(), said
    got = sorted(row["id"] for row in node.rows("t"))
    return got == [2], f"expected only the row 2 after the delete of 1, got {got}"


run(case)
