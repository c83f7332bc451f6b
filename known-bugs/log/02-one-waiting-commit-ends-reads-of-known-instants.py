"""The store is away for the whole cluster, and all nodes still reach each other.

Reads with `at` must go on from the caches. They do for five seconds. But if one commit waits for the store, every server but the
sequencer then fails them until the store is back.
--control: no commit is sent during the outage.
"""

import time

from kit import Cluster, background, part, read_during_outage, seconds_until_committed
from rig import CONTROL, run


def case(site):
    cluster = Cluster(site)
    *servers, _ = cluster.several(["server", "server", "worker"])
    servers[0].create("t", {"id": "long"})
    servers[0].write("t", {"id": [1, 2]})
    servers[0].index("t", "id", "id")
    first = cluster.sequencer("t", servers[0])
    other = next(server for server in servers if server is not first)
    token = part(first, "t", "id\n3\n")
    time.sleep(15)
    return read_during_outage(cluster, other, "t", lambda: CONTROL or background(seconds_until_committed, first, "t", token, 12))


run(case)
