"""Flink's deprecated source misses -0.0 for `x >= 0e0` with a snapshot. --control stores +0.0."""

import re

from rig import CONTROL, Rig, main


def case():
    with Rig() as rig:
        rig.create("t", {"id": "long", "x": "double"})
        rig.write("t", {"id": [1, 2, 3], "x": [0.0 if CONTROL else -0.0, 5.0, -5.0]})
        snapshot = rig.catalog().load_table("default.t").current_snapshot().snapshot_id
        job = rig.flink([f"SELECT id FROM tm.`default`.t /*+ OPTIONS('snapshot-id'='{snapshot}') */ WHERE x >= 0e0"],
                        "execution.runtime-mode=batch", "table.exec.iceberg.use-flip27-source=false")
        said = job.stdout.read()
        if job.wait():
            assert "-0.0" in said or "Infinity" in said, said[-2000:]
            return not CONTROL, "got an error"
        got = sorted(re.findall(r"\+I\[(\d+)\]", said))
        return got == ["1", "2"], f"expected ids 1 and 2 or an error, got {got}"


main(case)
