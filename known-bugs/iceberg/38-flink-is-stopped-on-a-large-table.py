"""Flink's `x >= 0e0` with a snapshot fails on a table too large to search for -0.0, though it has none. --control has 1,000 rows."""

import re

import pyarrow as pa
from rig import CONTROL, Rig, main

ROWS = 1000 if CONTROL else 70_000_000


def case():
    with Rig() as rig:
        values = pa.concat_arrays([pa.array([5.0]), pa.repeat(-5.0, ROWS)])
        rig.put("t/a.parquet", {"x": values}, row_group_size=ROWS + 1)
        rig.cli("import", "t", rig.lake / "t")
        snapshot = rig.catalog().load_table("default.t").current_snapshot().snapshot_id
        job = rig.flink([f"SELECT x FROM tm.`default`.t /*+ OPTIONS('snapshot-id'='{snapshot}') */ WHERE x >= 0e0"], "execution.runtime-mode=batch")
        said = job.stdout.read()
        if job.wait():
            assert "Infinity" in said, said[-2000:]
            return False, "expected the row 5.0, got an error about the value Infinity"
        got = re.findall(r"\+I\[(.*?)\]", said)
        return got == ["5.0"], f"expected the row 5.0, got {got}"


main(case)
