"""On MinIO, the put of a slot stalls, and then that of its twin. The server stays up, and commits stop for 30 s.

--control stalls only the first.
"""

# Fixed.

import time

from rig import CONTROL, run
from rig.log import SLOT
from rig.s3 import Minio
from stalls import Stalls, fill


def case(site):
    stalls = Stalls()
    node = site.node(s3=Minio(site).through(stalls))
    fill(node)
    part, start = node.part("t", {"id": [10]}), time.monotonic()
    stalls.names = [SLOT] if CONTROL else [SLOT, SLOT]
    node.commit("t", parts=[part])
    took = time.monotonic() - start
    assert not stalls.names
    return took < 8, f"expected the commit within 8 s, got {took:.1f}"


run(case)
