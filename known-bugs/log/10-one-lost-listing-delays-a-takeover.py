"""The sequencer is killed, and one single request of the other server, its listing of the witness, gets no answer.

The store serves all others at once. That listing is not sent again for 20 s, so commits resume only then, and not within 3 s.
--control: the request that gets no answer is the put of the fence, which is sent again after 300 ms.
"""

import threading
import time

from kit import Cluster, part, seconds_until_committed
from rig import CONTROL, run


def case(site):
    def lose_one(method, path, send):
        chosen = (method == "PUT" and "/slots/" in path) if CONTROL else ("list-type" in path and "/witness/" in path)
        if chosen and once.acquire(blocking=False):
            threading.Event().wait()
        return send()

    cluster, once = Cluster(site), threading.Lock()
    *servers, _ = cluster.several(["server", "server", "worker"])
    servers[0].create("t", {"id": "long"})
    for server in servers * 3:
        server.write("t", {"id": [0]})
        time.sleep(0.5)
    first = cluster.sequencer("t", servers[0])
    other = next(server for server in servers if server is not first)
    token = part(other, "t", "id\n1\n")
    other.link.rule = lose_one
    first.kill()
    took = seconds_until_committed(other, "t", token, 60)
    assert once.locked()
    return took is not None and took <= 10, f"expected commits to resume within about 3 s, got {took} s"


run(case)
