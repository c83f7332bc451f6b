"""Every term ends before even a round of one commit can, so nothing is settled for as long as the faults go on. It sets tail_heap_keys=2000.

The worker's link to the store is slow, and each sequencer is frozen as soon as it has taken a commit. With --control none is frozen.
"""
import itertools, signal, time
from case import *
from rig import SLOW, STORE


def main(cluster):
    must(cluster.servers[0], "POST", "/v1/tables", {"name": "t", "columns": COLUMNS, "key": ["id"]})
    write(cluster.servers[0], 0)
    cluster.link(cluster.workers[0].number, STORE, SLOW)
    ids, frozen = itertools.count(1), cluster.sequencer("t")
    for _ in range(12):
        healthy = next(server for server in cluster.servers if server is not frozen)
        time.sleep(3) if CONTROL else frozen.signal(signal.SIGSTOP)
        write(healthy, *itertools.islice(ids, 450))
        frozen.signal(signal.SIGCONT)
        time.sleep(0.3)
        frozen = healthy
    # With no worker, a read cannot have the tail settled, and so shows how long it has grown.
    cluster.workers[0].signal(signal.SIGSTOP)
    status, body, _ = call(healthy.port, "GET", "/v1/tables/t/rows?limit=1", timeout=30)
    cluster.workers[0].signal(signal.SIGCONT)
    print(f"Expected settling to keep under 2000 keys waiting; a read got {status}")
    return status == 503 and "wait to be settled" in body["message"]


run(main, servers=2, workers=1, s3=True, options=["--set=tail_heap_keys=2000"])
