"""The store is away for the whole cluster, and all nodes still reach each other. Reads that allow a lag must go on from the caches.
They do for five seconds. But if one commit waits for the store, every server but the sequencer then fails them until the store is back.
--control: no commit is sent during the outage."""

# Fixed.

import threading
import time

from outages import Store, read_during_outage
from rig import CONTROL, attempt, run


def case(site):
    def commit():
        attempt(lambda: first.commit("t", parts=[token]))

    store = Store(site)
    *servers, _ = (site.node(role=role, s3=store.variables) for role in ("server", "server", "worker"))
    servers[0].create("t", {"id": "long"})
    servers[0].write("t", {"id": [1, 2]})
    servers[0].index("t", "id", "id")
    sequencer = servers[0].call("GET", "/v1/tables/t")["sequencer"]
    other, first = sorted(servers, key=lambda server: server.url == sequencer)
    assert first.url == sequencer
    token = first.part("t", {"id": [3]})
    time.sleep(15)
    return read_during_outage(store, other, "t", lambda: CONTROL or threading.Thread(target=commit, daemon=True).start())


run(case)
