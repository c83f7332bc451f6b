"""Every term ends before a round of settling can, so nothing is settled for as long as the faults go on.

The worker's link to the store is slow, and each sequencer is frozen as soon as it has taken a commit. With --control none is frozen.
"""

import re
import signal
import time

from rig import CONTROL, run
from rig.s3 import Minio

SHORT_TAIL, COMMITS, KEYS = "--set=tail_heap_keys=2000", 24, 450


def slowly(data):
    time.sleep(0.15)
    yield data


def case(site):
    minio = Minio(site)
    servers = [site.node(SHORT_TAIL, role="server", s3=minio.direct()) for _ in range(2)]
    site.node(SHORT_TAIL, role="worker", s3=minio.through(slowly))
    frozen, healthy = servers
    frozen.create("t", {"id": "long"}, key=["id"])
    for first in range(0, COMMITS * KEYS, KEYS):
        if CONTROL:
            time.sleep(2)
        else:
            frozen.process.send_signal(signal.SIGSTOP)
        healthy.write("t", {"id": range(first, first + KEYS)})
        frozen.process.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        frozen, healthy = healthy, frozen
    waiting = max(float(keys) for server in servers for keys in re.findall(rb"(?m)^tidemark_table_unsettled_keys\S* (\S+)", server.call("GET", "/metrics")))
    return waiting < COMMITS * KEYS * 0.75, f"expected settling to keep up, and {waiting:.0f} of {COMMITS * KEYS} keys wait"


run(case)
