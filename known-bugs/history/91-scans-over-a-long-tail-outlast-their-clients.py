"""With 16 million unsettled keys and no worker, twelve scans at once get neither their rows nor 503 in 150 s.

With --control the table has no key, and so nothing to settle.
"""
# Fixed.

from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import requests
from rig import CONTROL, attempt, run

PARTS, ROWS, PATIENCE = 16, 1_000_000, 150


def case(site):
    def scan():
        with requests.get(server.url + "/v1/tables/t/rows", headers={"Accept": "application/vnd.apache.arrow.stream"}, stream=True, timeout=PATIENCE) as reply:
            for _ in reply.iter_content(1 << 20):
                pass
        return reply.status_code

    server = site.node(role="server", heap_mib=512)
    server.create("t", {"id": "long"}, key=[] if CONTROL else ["id"])
    for part in range(PARTS):
        server.write("t", {"id": np.arange(part * ROWS, (part + 1) * ROWS)})
    threads = ThreadPoolExecutor(12)
    ended = wait([threads.submit(attempt, scan) for _ in range(12)], PATIENCE).done
    answered = sum(one.result() in (200, 503) for one in ended)
    return answered == 12, f"expected 12 scans to end or get 503 in {PATIENCE} s, and {answered} did"


run(case)
