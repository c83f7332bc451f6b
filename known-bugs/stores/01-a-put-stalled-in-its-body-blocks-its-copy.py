"""On MinIO, ONE put of a log slot stalls for 4 s between its headers and its body. Every other request is served at once.
--control: the same put stalls for as long before its headers."""

import re
import time

from rig import CONTROL, run
from rig.s3 import Minio

STALL = 4


def case(site):
    def relay(data):
        if re.match(rb"PUT \S*/slots/", data) and armed and armed.pop():
            cut = 0 if CONTROL else data.index(b"\r\n\r\n") + 4
            yield data[:cut]
            time.sleep(STALL)
            data = data[cut:]
        yield data

    armed, locks = [], []
    node = site.node(s3=Minio(site).through(relay))
    node.create("t", {"id": "long"})
    for number in range(3):
        node.write("t", {"id": [number]})
        time.sleep(1.5)
        armed.append(True)
        start = time.monotonic()
        locks.append(round(node.index("t", f"i{number}", "id")["lock_ms"]["plan"]))
        time.sleep(max(1, start + STALL + 0.5 - time.monotonic()))
        node.insist("DELETE", f"/v1/tables/t/indexes/i{number}")
    return sorted(locks)[1] < 1000, f"expected the plans to hold the lock for under 1000 ms, got {locks}"


run(case)
