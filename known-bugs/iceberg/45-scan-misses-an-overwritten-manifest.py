"""A scan gives a snapshot as it was committed, though its source has overwritten a manifest. --control verifies first."""

import shutil
import time
from pathlib import Path

from rig import CONTROL, run
from rig.engines import Spark


def case(site):
    node, manifests = site.node(), []
    spark = Spark(node)
    for table, row in (("t", 1), ("other", 2)):
        spark.sql(f"CREATE TABLE lake.db.{table} (id long)")
        spark.sql(f"INSERT INTO lake.db.{table} VALUES ({row})")
        manifests.append(Path(spark.sql(f"SELECT path FROM lake.db.{table}.manifests")[0][0].removeprefix("file:")))
    node.cli("follow", "t", "lake.db.t")
    node.index("t", "id", "id")
    shutil.copyfile(manifests[1], manifests[0])
    if CONTROL:
        node.call("POST", "/v1/tables/t/indexes/id/verify", {})
    deadline = time.monotonic() + 10
    while (got := node.rows("t")) != [{"id": 2}] and time.monotonic() < deadline:
        time.sleep(0.2)
    return got == [{"id": 2}], f"expected the row of the new manifest, got {got}"


run(case)
