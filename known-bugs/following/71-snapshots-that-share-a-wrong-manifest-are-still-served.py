"""`verify` finds that an earlier snapshot differs from its source. Only that one expires. The one before it has the same overwritten
manifest, is never compared, and goes on giving a row that the source does not have there.

docs/following.md: "Each earlier snapshot is unavailable until it has been compared too, and expires if it differs."
SourceChecks.check doubts earlier snapshots only if the latest differs. --level-4 expires it. --control overwrites nothing.
"""

import shutil
import sys
import time
from pathlib import Path

from rig import CONTROL, attempt, run
from rig.engines import Spark


def case(site):
    node = site.node(*(["--feature-level=4"] if "--level-4" in sys.argv else []))
    spark = Spark(node)

    def path(query):
        return Path(spark.sql(query)[0][0].removeprefix("file:"))

    def commit(statement):
        spark.sql(statement)
        return node.call("GET", "/v1/tables/t/rows")["instant"]

    for table, row in ("t", 1), ("other", 9):
        spark.sql(f"CREATE TABLE lake.db.{table} (id long)")
        spark.sql(f"INSERT INTO lake.db.{table} VALUES ({row})")
    node.insist("POST", "/v1/follows", {"table": "t", "catalog": "lake", "source": "db.t"})
    node.index("t", "id", "id")
    first = spark.sql("SELECT string(snapshot_id) FROM lake.db.t.snapshots")[0][0]
    manifest = path("SELECT path FROM lake.db.t.manifests")
    second = commit("INSERT INTO lake.db.t VALUES (2)")
    commit("INSERT OVERWRITE lake.db.t VALUES (3)")
    if not CONTROL:
        shutil.copyfile(path("SELECT path FROM lake.db.other.manifests"), manifest)
    assert node.call("POST", "/v1/tables/t/indexes/id/verify", {"at": second})["exact"] == CONTROL
    deadline, source = time.monotonic() + 20, [{"id": 1 if CONTROL else 9}]
    while not (right := (got := attempt(lambda: node.rows("t", snapshot_id=first))) == source or "error 410" in got) and time.monotonic() < deadline:
        time.sleep(0.5)
    return right, f"expected {source} or expired for the first snapshot, got {got}"


run(case)
