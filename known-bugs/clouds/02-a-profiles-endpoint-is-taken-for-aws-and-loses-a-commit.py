"""MinIO's endpoint is in an AWS profile (`endpoint_url`), so the node takes it for AWS and does not read a commit back. The address leads
to an empty bucket from the put of a slot until the next listing or look for the claim. The commit is acknowledged, and the table is then damaged
or lacks it. --control gives the endpoint in AWS_ENDPOINT_URL."""

# Fixed.

import contextlib
import re
import threading
import time

import kit
from rig import Site, attempt, run
from rig.gateway import forward, serve
from rig.log import SLOT
from rig.s3 import Minio


def case(site):
    with contextlib.closing(Site()) as spare:
        right, blank = Minio(site), Minio(spare)
        armed, swapped, lock = threading.Event(), threading.Event(), threading.Lock()

        def gateway(request, body):
            begins = armed.is_set() and request.command == "PUT" and re.search(SLOT, request.path)
            if begins:
                time.sleep(0.02)  # A look that was sent beside the put passes it.
            with lock:
                if begins:
                    armed.clear()
                    swapped.set()
                elif request.path.endswith("/layout/claim") or "list-type" in request.path:
                    swapped.clear()
                target = blank if swapped.is_set() else right
            return forward(target.port, request, body)

        port = serve(gateway)
        node = kit.node_at(site, port)
        node.create("t", {"id": "long"})
        acknowledged = []
        for row in range(1, 8):
            part = node.part("t", {"id": [row]})
            if row == 5:
                armed.set()
            if attempt(lambda: node.commit("t", parts=[part])) is None:
                acknowledged.append(row)
        assert not armed.is_set()
        node.kill()
        swapped.clear()
        got = attempt(lambda: kit.ids(kit.node_at(site, port)))
        return isinstance(got, list) and set(acknowledged) <= set(got), f"expected the acknowledged rows {acknowledged}, got {got}"


run(case)
