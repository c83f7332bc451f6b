"""On MinIO, two puts of ordinary slots stall in their bodies, 3 s apart. All other requests pass.

--control stalls only the first.
"""

import re
import threading
import time

from rig import CONTROL, run
from rig.s3 import Minio


def case(site):
    def relay(data):
        if re.match(rb"PUT \S*/slots/", data) and armed and armed.pop():
            yield data[: max(len(data) - 200, data.index(b"\r\n\r\n") + 4)]
            threading.Event().wait()
        yield data

    minio, armed, took = Minio(site), [], []
    node = site.node(s3=minio.through(relay))
    node.create("t", {"id": "long"})
    for number in range(5):
        node.write("t", {"id": [number]})
    for turn in range(2):
        part = node.part("t", {"id": [10 + turn]})
        if not (CONTROL and turn):
            armed.append(True)
        start = time.monotonic()
        node.commit("t", parts=[part])
        took.append(round(time.monotonic() - start, 1))
        time.sleep(3)
    return max(took) < 8, f"expected both commits within 8 s, got {took}"


run(case)
