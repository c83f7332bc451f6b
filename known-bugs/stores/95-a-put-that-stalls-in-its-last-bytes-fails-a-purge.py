"""On MinIO, the put of a slot stalls 20 bytes before its end, and its connection stays open. A purge then fails.

With --control it stalls 200 bytes before its end.
"""

# Fixed.

from rig import CONTROL, attempt, run
from rig.log import SLOT
from rig.s3 import Minio
from stalls import Stalls, fill


def case(site):
    stalls = Stalls(short_by=200 if CONTROL else 20)
    node = site.node(s3=Minio(site).through(stalls))
    fill(node)
    part = node.part("t", {"id": [10]})
    stalls.names = [SLOT]
    node.commit("t", parts=[part])
    assert not stalls.names
    got = attempt(lambda: node.call("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=node.seen("t"), timeout=75))
    return not isinstance(got, str), f"expected the purge to end within 75 s, got {got}"


run(case)
