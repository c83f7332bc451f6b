"""IcebergGenerics misses a row of -0.0 for `x >= 0`.

--control stores +0.0.
"""

from pathlib import Path

from rig import CONTROL, run
from rig.engines import java


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "x": "double"})
    node.write("t", {"id": [1, 2, 3], "x": [0.0 if CONTROL else -0.0, 5.0, -5.0]})
    lines = java(node, Path(__file__).resolve().with_name("Zeros.java"), node.url).communicate()[0].splitlines()
    (got,) = [line.removeprefix("READ ") for line in lines if line.startswith("READ ")]
    return got == "[1, 2]" or (got == "error" and not CONTROL), f"expected [1, 2] or an error, got {got}"


run(case)
