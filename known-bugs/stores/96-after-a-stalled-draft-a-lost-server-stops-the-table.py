"""On MinIO, the put of a draft stalls. Three seconds later the sequencer is lost in the put of a slot, which stops the table for 30 s.

--control leaves the draft alone.
"""

import signal
import time

from rig import CONTROL, run
from rig.s3 import Minio
from stalls import Stalls, fill


def case(site):
    minio, stalls = Minio(site), Stalls()
    first = site.node(s3=minio.through(stalls))
    fill(first)
    other = site.node(s3=minio.direct())
    assert other.call("GET", "/v1/tables/t")["sequencer"] == first.url
    stalls.folders = [] if CONTROL else ["drafts/"]
    first.write("t", {"id": [5]})
    time.sleep(3)
    commit = {"request_id": "6", "parts": [first.part("t", {"id": [6]})]}
    stalls.folders, stalls.at_each = ["slots/"], lambda: first.process.send_signal(signal.SIGSTOP)
    first.status("POST", "/v1/tables/t/commits", commit, timeout=2)
    assert not stalls.folders
    start = time.monotonic()
    other.write("t", {"id": [7]})
    took = time.monotonic() - start
    return took < 8, f"expected the other server to commit within 8 s, got {took:.1f}"


run(case)
