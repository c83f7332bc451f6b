"""A dozen deletions by a list of 1 MB, sent through six servers of 512 MiB while the worker is away, run servers out of memory.

Each server admits two by its own account, at 15 MiB each. But a waiting deletion takes 55 MiB: its values stay in the table's state
until it ends, twice and as hex text. That is in no account, and the sequencer, and whichever server takes over from it, gets all of
them.
--control sends the same requests through one server, which refuses those that it has no room for.
"""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from kit import ask, ran_out, start
from rig import CONTROL, run


def case(site):
    servers = [start(site, role="server", heap_mib=512) for _ in range(6)]
    worker = start(site, role="worker")
    servers[0].create("t", {"id": "long"})
    servers[0].write("t", {"id": range(1000)})
    servers[0].index("t", "by_id", "id")
    worker.kill()

    def delete(i):
        body = json.dumps({"request_id": f"erase-{i}", "column": "id", "in": list(range(i, i + 280_000, 2))}, separators=(",", ":"))
        return ask(servers[0 if CONTROL else i % len(servers)], "POST", "/v1/tables/t/deletes", data=body, timeout=20).split()[0]

    with ThreadPoolExecutor(24) as pool:
        replies = Counter(pool.map(delete, range(24)))
    time.sleep(5)
    dead = sum(map(ran_out, servers))
    return dead == 0, f"expected waits or refusals from servers that live, got {dict(replies)} and {dead} of {len(servers)} servers out of memory"


run(case)
