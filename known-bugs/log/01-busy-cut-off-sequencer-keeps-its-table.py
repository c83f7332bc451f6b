"""On a store with S3's delay, a sequencer is cut off from the other server while its own clients keep committing, about 20 times a
second.

The other server must take over within 8 s, but it never does: it needs several round trips from finding the log's end to its fence,
and by then the sequencer has taken that slot. Every commit through it fails for as long as the partition lasts.
--control: the sequencer's clients commit only once in 1.5 s.
"""

import random
import threading
import time

from kit import Cluster, background, part, s3_delay, seconds_until_committed
from rig import CONTROL, attempt, run

LONGEST = 45


def case(site):
    cluster = Cluster(site, s3_delay)
    *servers, _ = cluster.several(["server", "server", "worker"])
    servers[0].create("t", {"id": "long"})
    for server in servers * 3:
        server.write("t", {"id": [0]})
    first = cluster.sequencer("t", servers[0])
    other = next(server for server in servers if server is not first)
    done, commits = threading.Event(), []

    def write():
        while not done.wait(1.3 if CONTROL else random.uniform(0, 0.3)):
            commits.append(attempt(lambda: seconds_until_committed(first, "t", part(first, "t", "id\n1\n"), 5)))

    for _ in range(1 if CONTROL else 8):
        background(write)
    token = part(other, "t", "id\n2\n")
    time.sleep(4)
    commits.clear()
    cluster.cut_off(other)
    took = seconds_until_committed(other, "t", token, LONGEST)
    done.set()
    rate = sum(isinstance(one, float) for one in commits) / (took or LONGEST)
    return took is not None and took <= 12, (f"expected a commit through the other server about 8 s after the cut at the latest, got "
                                             f"{f'one after {took} s' if took else f'none in {LONGEST} s'}, beside {rate:.0f} commits a second on the sequencer")


run(case)
