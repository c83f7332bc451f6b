"""A busy sequencer of release 461ac376 is cut off from the other server, which cannot take its table over on a store with S3's delay.

A server of this release must refuse to start beside it, until it has been upgraded. With --control it runs this release at once.
"""
# Fixed.

import threading
import time

from kit import behind_a_switch
from rig import CONTROL, attempt, run
from rig.nodes import earlier_launcher
from rig.s3 import Minio


def slowly(data):
    time.sleep(0.015)
    yield data


def case(site):
    def server(launcher=None):
        node = behind_a_switch(site, "server", minio.through(slowly))
        node.command[0] = launcher or node.command[0]
        return node.start()

    def write():
        while True:
            attempt(lambda: busy.write("t", {"id": [1]}))

    minio = Minio(site)
    busy = server(None if CONTROL else earlier_launcher("461ac376"))
    busy.create("t", {"id": "long"})
    for _ in range(6):
        threading.Thread(target=write, daemon=True).start()
    if not CONTROL:
        try:
            server()
            return False, "a server started beside one of release 461ac376"
        except RuntimeError as refusal:
            if "First upgrade every node to 0.5.0" not in str(refusal):
                return False, f"expected the step, got {refusal}"
        busy.write("t", {"id": [4]})
        busy.upgraded().write("t", {"id": [5]})
    other = server()
    other.write("t", {"id": [2]})
    commit = {"request_id": "1", "parts": [other.part("t", {"id": [3]})]}
    assert other.call("GET", "/v1/tables/t")["sequencer"].endswith(f":{busy.switch.port}")
    for node in busy, other:
        node.switch.lead_to(None)
    start = time.monotonic()
    while (got := other.status("POST", "/v1/tables/t/commits", commit, timeout=20)) != 200 and time.monotonic() - start < 30:
        time.sleep(0.1)
    took = time.monotonic() - start
    return got == 200 and took < 15, f"expected a commit through the other server after about 8 s, got {got} after {took:.0f} s"


run(case)
