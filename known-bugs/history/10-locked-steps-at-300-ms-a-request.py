"""Each request to MinIO takes 300 ms, or 30 with --control. Indexes are built on a quiet table, and then beside ten commits a second."""

# Fixed.

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, run
from terms.kit import Cluster, background, part


def case(site):
    delay, done, steps = [0.0], threading.Event(), []
    server, _ = Cluster(site, lambda _: delay[0]).several(["server", "worker"])
    server.create("t", {"id": "long"})
    server.write("t", {"id": range(100)})
    delay[0] = 0.03 if CONTROL else 0.3

    def write():
        with ThreadPoolExecutor(100) as writers:
            for number in itertools.takewhile(lambda _: not done.wait(0.1), itertools.count()):
                writers.submit(lambda text: server.commit("t", parts=[part(server, "t", text)]), f"id\n{number}\n")

    for number in range(6):
        if number == 2:
            writing = background(write)
        time.sleep(2)
        steps += [round(ms) for ms in server.index("t", f"i{number}", "id")["lock_ms"].values()]
        server.insist("DELETE", f"/v1/tables/t/indexes/i{number}")
    done.set()
    writing.join()
    return max(steps) < 1000, f"expected each locked step under 1000 ms, got {steps}"


run(case)
