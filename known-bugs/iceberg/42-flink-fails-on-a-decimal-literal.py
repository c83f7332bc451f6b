"""Flink fails to compare a double with 0.5, as it does on any Iceberg table. --control writes 5e-1."""

import re

from rig import CONTROL, Rig, main


def case():
    with Rig() as rig:
        rig.create("t", {"id": "long", "x": "double"})
        rig.write("t", {"id": [1, 2], "x": [-1.0, 1.0]})
        job = rig.flink([f"SELECT id FROM tm.`default`.t WHERE x < {'5e-1' if CONTROL else '0.5'}"], "execution.runtime-mode=batch")
        said = job.stdout.read()
        if job.wait():
            assert "java.math.BigDecimal" in said, said[-2000:]
            return False, "expected id 1, got an error about a BigDecimal"
        got = re.findall(r"\+I\[(\d+)\]", said)
        return got == ["1"], f"expected id 1, got {got}"


main(case)
