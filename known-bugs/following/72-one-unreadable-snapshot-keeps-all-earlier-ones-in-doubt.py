"""After a mending, one earlier snapshot with a damaged manifest list keeps every sound snapshot before it `unavailable`.

docs/promises.md: "One unreadable object stops nothing else". SourceChecks.clearDoubts goes newest first and starts again at each failure,
with a comparison of the whole latest snapshot every 2.5 s. --control leaves the second snapshot's manifest list whole.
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
    commit("INSERT INTO lake.db.t VALUES (2)")
    second = path("SELECT manifest_list FROM lake.db.t.snapshots ORDER BY committed_at DESC")
    commit("INSERT INTO lake.db.t VALUES (3)")
    last = spark.sql("SELECT string(snapshot_id) FROM lake.db.t.snapshots ORDER BY committed_at DESC")[0][0]
    manifest = path(f"SELECT path FROM lake.db.t.manifests WHERE added_snapshot_id = {last}")
    if not CONTROL:
        second.write_bytes(second.read_bytes()[:100])
    shutil.copyfile(path("SELECT path FROM lake.db.other.manifests"), manifest)
    node.call("POST", "/v1/tables/t/indexes/id/verify", {})
    time.sleep(5)
    assert {"id": 9} in node.rows("t")
    deadline = time.monotonic() + 40
    while (got := attempt(lambda: node.rows("t", snapshot_id=first))) != [{"id": 1}] and time.monotonic() < deadline:
        time.sleep(0.5)
    tries = node.log.read_text().count("with its source will be tried again")
    return got == [{"id": 1}], f"expected the sound first snapshot's row, got {got} after {tries} comparisons"


run(case)
