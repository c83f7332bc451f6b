"""A table is imported from files with nanoseconds in INT96, and compacted. Flink then fails on it, as it has no reader for that type.

In the control the times have no nanoseconds.
"""
# Fixed.

import re

import pyarrow as pa
from rig import CONTROL, attempt, run
from rig.engines import flink

NOON = 1_799_150_400 * 10**9


def case(site):
    node = site.node()
    for row in 1, 2:
        seen = pa.array([NOON + (0 if CONTROL else 900)], pa.timestamp("ns"))
        site.put(f"t/{row}.parquet", {"id": [row], "seen": seen}, use_deprecated_int96_timestamps=True)
    node.cli("import", "t", site.lake / "t")
    node.cli("compact", "t")
    said = attempt(lambda: flink(node, "SELECT id, seen FROM tm.`default`.t"))
    got = sorted(re.findall(r"\+I\[(\d+), 2027-01-05T12:00:00Z\]", said))
    return got == ["1", "2"], f"expected the ids 1 and 2, got {got or said!r}"


run(case)
