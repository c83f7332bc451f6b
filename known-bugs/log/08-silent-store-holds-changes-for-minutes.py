"""The store stops answering, and its connections stay open.

Changes must give up after 10 s, and reads of the latest instant get `unavailable`. Only a commit of parts with no header does so. One
with `Tidemark-Seen`, a new column and a lookup wait for all six attempts of 20 s at their first look at the log.
--control: the store's connections are cut instead.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, part
from rig import CONTROL, run

LONGEST = 60


def case(site):
    def outcome(request):
        start = time.monotonic()
        status = server.status("POST", "/v1/tables/t/" + request[0], request[1], timeout=LONGEST, headers=request[2])
        return status if isinstance(status, int) else "no reply", round(time.monotonic() - start)

    cluster = Cluster(site)
    server, _ = cluster.several(["server", "worker"])
    server.create("t", {"id": "long"})
    server.index("t", "id", "id")
    table = server.call("GET", "/v1/tables/t")
    seen = {"Tidemark-Seen": f"{table['id']}:{table['instant']}"}
    requests = {"commit": ("commits", {"request_id": "a", "parts": [part(server, "t", "id\n1\n")]}, {}),
                "commit with header": ("commits", {"request_id": "b", "parts": [part(server, "t", "id\n2\n")]}, seen),
                "column": ("columns", {"name": "more", "type": "long"}, {}),
                "lookup": ("indexes/id/lookup", {"equals": 1}, {})}
    for node in cluster.nodes:
        node.link.rule = lambda *_: None if CONTROL else threading.Event().wait()
    time.sleep(2)
    with ThreadPoolExecutor(len(requests)) as threads:
        got = dict(zip(requests, threads.map(outcome, requests.values()), strict=True))
    return all(status == 503 and seconds <= 25 for status, seconds in got.values()), f"expected 503 after about 10 s, got (status, seconds) {got}"


run(case)
