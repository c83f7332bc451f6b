"""Flink's deprecated source misses -0.0 for `x >= 0e0` with a snapshot. --control stores +0.0."""
# Fixed.

import re

from rig import CONTROL, Refused, run
from rig.engines import flink, pyiceberg_table


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "x": "double"})
    node.write("t", {"id": [1, 2, 3], "x": [0.0 if CONTROL else -0.0, 5.0, -5.0]})
    snapshot = pyiceberg_table(node, "t").current_snapshot().snapshot_id
    try:
        said = flink(node, f"SELECT id FROM tm.`default`.t /*+ OPTIONS('snapshot-id'='{snapshot}') */ WHERE x >= 0e0",
                     "table.exec.iceberg.use-flip27-source=false")
    except Refused as error:
        assert "-0.0" in str(error) or "Infinity" in str(error)
        return not CONTROL, "got an error"
    got = sorted(re.findall(r"\+I\[(\d+)\]", said))
    return got == ["1", "2"], f"expected ids 1 and 2 or an error, got {got}"


run(case)
