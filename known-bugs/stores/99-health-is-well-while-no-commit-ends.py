"""Each request to the store takes 4 s, so commits run out of time, and `/health` gives 200 all the same.

With --control each takes 1.2 s. Commits must then end, and `/health` say `degraded`. Either way it must be `ready` again afterwards.
"""

# Fixed.

import re
import time
import uuid

from rig import CONTROL, attempt, run
from rig.nodes import wait_for
from rig.s3 import Minio

DELAY = 1.2 if CONTROL else 4


def case(site):
    def relay(piece):
        if slow and re.match(rb"(GET|HEAD|PUT|POST|DELETE) /", piece):
            time.sleep(DELAY)
        yield piece

    def health():
        return attempt(lambda: node.call("GET", "/health")["status"])

    slow = []
    node = site.node(s3=Minio(site).through(relay))
    node.create("t", {"id": "long"})
    node.write("t", {"id": [0]})
    commits = [{"request_id": uuid.uuid4().hex, "parts": [node.part("t", {"id": [number]})]} for number in range(3)]
    slow.append(True)
    start = time.monotonic()
    statuses = [node.status("POST", "/v1/tables/t/commits", commit) for commit in commits]
    took, got = (time.monotonic() - start) / len(commits), health()
    slow.clear()
    wait_for("a healthy node", lambda: health() == "ready")
    right = got == "degraded" and statuses == [200] * 3 if CONTROL else "503" in got
    return right, f"commits gave {statuses} after {took:.1f} s each, and /health {got}"


run(case)
