"""While a few deletions by a long list of values are under way, commits to other tables get 503, also after the deletions' clients have
left.

A deletion's body is claimed from the account of commits' bodies, a sixteenth of the heap, until the deletion ends. Here it lasts
because the worker is away, and on a large table it takes minutes by itself. Meanwhile no commit of over 16 KB, such as one of 300
parts, gets in.
--control deletes short lists.
"""

import json
import time

from kit import ask, start
from rig import CONTROL, run


def case(site):
    server = start(site, role="server", heap_mib=768)
    server.create("events", {"id": "long"})
    server.write("events", {"id": range(1000)})
    server.create("other", {"id": "long"})
    parts = [server.part("other", {"id": [i]}) for i in range(300)]
    # A job that halves its batch whenever the server says that it is overloaded.
    waiting, values = 0, 10 if CONTROL else 140_000
    while values >= 10 and waiting < 12:
        body = json.dumps({"request_id": f"erase-{waiting}", "column": "id", "in": list(range(values))}, separators=(",", ":"))
        if ask(server, "POST", "/v1/tables/events/deletes", data=body, timeout=2).startswith("503"):
            values //= 2
        else:
            waiting += 1
    got = []
    while len(got) < 10 and not any(reply.startswith("200") for reply in got):
        got.append(ask(server, "POST", "/v1/tables/other/commits", {"request_id": "batch-1", "parts": parts}, timeout=30))
        time.sleep(1)
    return got[-1].startswith("200"), f"expected the commit to another table, got {len(got)} times {got[-1]} beside {waiting} deletions"


run(case)
