"""On MinIO, two puts of the slot of a build's plan stall, and that locked step takes over a second. --control stalls only one."""

# Fixed.

from rig import CONTROL, run
from rig.log import SLOT
from rig.s3 import Minio
from stalls import Stalls, fill


def case(site):
    stalls, steps = Stalls(short_by=20), []
    node = site.node(s3=Minio(site).through(stalls))
    for table in "abc":
        fill(node, table)
        stalls.names = [SLOT] if CONTROL else [SLOT, SLOT]
        steps.append(round(node.index(table, "id", "id")["lock_ms"]["plan"]))
        assert not stalls.names
    return max(steps) < 1000, f"expected each locked step under 1000 ms, got {steps}"


run(case)
