"""On MinIO, a stopping sequencer is lost (frozen and cut off) when only a part of the slot that hands over has reached the store.
Two servers. --control: it is lost one segment earlier. The other server's link to the store is never touched."""

# Fixed.

import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, run
from rig.log import SLOT
from rig.s3 import Minio

SEGMENT_BYTES = 1448


def case(site):
    def relay(data):
        if re.match(rb"PUT \S*" + SLOT.encode(), data) and armed and armed.pop():
            first.process.send_signal(signal.SIGSTOP)
            yield b"" if CONTROL else data[: min(SEGMENT_BYTES, max(len(data) - 1, data.index(b"\r\n\r\n") + 4))]
            lost.set()
            threading.Event().wait()
        yield data

    def seconds_until(path, body):
        start = time.monotonic()
        while time.monotonic() - start < 90 and other.status("POST", "/v1/tables/t/" + path, body, timeout=10) != 200:
            time.sleep(0.3)
        return round(time.monotonic() - start, 1)

    minio, armed, lost = Minio(site), [], threading.Event()
    first = site.node(role="server", s3=minio.through(relay))
    site.node(role="worker", s3=minio.direct())
    first.create("t", {"id": "long"})
    first.index("t", "id", "id")
    other = site.node(role="server", s3=minio.direct())
    for number in range(10):
        other.write("t", {"id": [number]})
        other.lookup("t", "id", equals=0)
    assert other.call("GET", "/v1/tables/t")["sequencer"] == first.url
    commit = {"request_id": "20", "parts": [other.part("t", {"id": [20]})]}
    time.sleep(3)
    armed.append(True)
    first.process.terminate()
    assert lost.wait(10)
    with ThreadPoolExecutor(2) as threads:
        took = list(threads.map(seconds_until, ["commits", "indexes/id/lookup"], [commit, {"equals": 0}]))
    return max(took) <= 8, f"expected the other server to commit and look up within 8 s, got {took}"


run(case)
