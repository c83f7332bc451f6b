"""PyIceberg has one handle of a followed, partitioned table. The source gets a commit, and the handle is refreshed and read
every second. --control: each read makes a new catalog object instead."""

import time

from rig import CONTROL, run
from rig.engines import Spark, pyiceberg_table
from rig.nodes import wait_for


def case(site):
    node = site.node()
    spark = Spark(node)
    spark.sql("CREATE TABLE lake.db.t (id bigint, p string) USING iceberg PARTITIONED BY (p)")
    spark.sql("INSERT INTO lake.db.t VALUES (1, 'a'), (2, 'b')")
    node.insist("POST", "/v1/follows", {"table": "t", "catalog": "lake", "source": "db.t"})
    node.index("t", "id", "id")
    table = pyiceberg_table(node, "t")
    spark.sql("INSERT INTO lake.db.t VALUES (3, 'b')")
    wait_for("the commit", lambda: len(node.rows("t")) == 3)
    got = []
    for _ in range(30):
        try:
            got.append(len((pyiceberg_table(node, "t") if CONTROL else table.refresh()).scan().to_arrow()))
        except FileNotFoundError:
            got.append("missing")
        time.sleep(1)
    return set(got) == {3}, f"expected 3 rows each time, got {got}"


run(case)
