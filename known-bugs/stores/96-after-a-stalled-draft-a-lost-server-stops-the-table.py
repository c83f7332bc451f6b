"""On MinIO, the put of a slot stalls. Three seconds later the sequencer is lost in the put of another, which stops the table for 30 s.

--control leaves the first alone.
"""

# Fixed.

import signal
import time

from rig import CONTROL, run
from rig.log import SLOT
from rig.s3 import Minio
from stalls import Stalls, fill


def case(site):
    minio, stalls = Minio(site), Stalls()
    first = site.node(s3=minio.through(stalls))
    fill(first)
    other = site.node(s3=minio.direct())
    assert other.call("GET", "/v1/tables/t")["sequencer"] == first.url
    stalls.names = [] if CONTROL else [SLOT]
    first.write("t", {"id": [5]})
    time.sleep(3)
    commit = {"request_id": "6", "parts": [first.part("t", {"id": [6]})]}
    stalls.names, stalls.at_each = [SLOT], lambda: first.process.send_signal(signal.SIGSTOP)
    first.status("POST", "/v1/tables/t/commits", commit, timeout=2)
    assert not stalls.names
    start = time.monotonic()
    other.write("t", {"id": [7]})
    took = time.monotonic() - start
    return took < 8, f"expected the other server to commit within 8 s, got {took:.1f}"


run(case)
