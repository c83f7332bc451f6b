"""Every term ends before even a round of one commit can, so nothing is settled for as long as the faults go on. It sets tail_heap_keys=2000.

The worker's link to the store is slow, and each sequencer is frozen as soon as it has taken a commit. With --control none is frozen.
"""

import random
import signal
import time

from rig import CONTROL, attempt, run
from rig.s3 import Minio

SHORT_TAIL = "--set=tail_heap_keys=2000"


def slowly(data):
    time.sleep(random.uniform(0, 0.25))
    yield data


def case(site):
    minio = Minio(site)
    servers = [site.node(SHORT_TAIL, role="server", s3=minio.direct()) for _ in range(2)]
    worker = site.node(SHORT_TAIL, role="worker", s3=minio.through(slowly))
    servers[0].create("t", {"id": "long"}, key=["id"])
    servers[0].write("t", {"id": [0]})
    sequencer = servers[0].call("GET", "/v1/tables/t")["sequencer"]
    frozen, healthy = sorted(servers, key=lambda server: server.url != sequencer)
    for first in range(1, 12 * 450, 450):
        if CONTROL:
            time.sleep(3)
        else:
            frozen.process.send_signal(signal.SIGSTOP)
        healthy.write("t", {"id": range(first, first + 450)})
        frozen.process.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        frozen, healthy = healthy, frozen
    # With no worker, a read cannot have the tail settled, and so shows how long it has grown.
    worker.process.send_signal(signal.SIGSTOP)
    got = attempt(lambda: frozen.rows("t", limit=1))
    return "wait to be settled" not in got, f"expected settling to keep under 2000 keys waiting, and a read got {got}"


run(case)
