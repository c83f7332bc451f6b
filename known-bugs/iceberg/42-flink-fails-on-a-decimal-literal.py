"""Flink fails to compare a double with 0.5, as it does on any Iceberg table. --control writes 5e-1."""

import re

from rig import CONTROL, Refused, run
from rig.engines import flink


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "x": "double"})
    node.write("t", {"id": [1, 2], "x": [-1.0, 1.0]})
    try:
        said = flink(node, f"SELECT id FROM tm.`default`.t WHERE x < {'5e-1' if CONTROL else '0.5'}")
    except Refused as error:
        assert "java.math.BigDecimal" in str(error)
        return False, "expected id 1, got an error about a BigDecimal"
    got = re.findall(r"\+I\[(\d+)\]", said)
    return got == ["1"], f"expected id 1, got {got}"


run(case)
