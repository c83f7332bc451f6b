"""After the last write to a table, a compacted file can stay out of all later compaction, so its deleted rows are never erased.

Deletes, counts and a compaction run side by side, and then the deletes stop. On the idle table, the runbook's erasure is run
three times. Then the store's Parquet files are searched for the deleted keys. There is no fault.

file_rows=100 makes a small table compact into many files. --control stops the deletes before the compaction begins.
"""

# Fixed.

import random
import threading
import time

import numpy as np
import pyarrow.parquet as pq
from rig import CONTROL, run

FILES, ROWS = 40, 100


def commit(server, kind, **columns):
    server.write("t", columns, kind)


def erase(server):
    server.insist("POST", "/v1/tables/t/compact", {"purge": True})
    left = server.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=server.seen("t"))["left"]
    return [holder for holder in left if holder["reason"] in ("dead_rows", "unsettled")]


def case(site):
    server, _ = (site.node("--set=file_rows=100", role=role, heap_mib=1024) for role in ("server", "worker"))
    deleted = set()
    server.create("t", {"id": "long", "depot": "long"}, key=["id"])
    server.insist("POST", "/v1/tables/t/indexes", {"name": "depot", "columns": ["depot"]})
    for file in range(FILES):
        ids = np.arange(ROWS) * FILES + file
        commit(server, "rows", id=ids, depot=ids // FILES % (ROWS // 50))
    while server.insist("GET", "/v1/tables/t/indexes/depot?wait_ms=1000")["state"] != "ready":
        pass

    def delete():
        """One row of every file."""
        if len(deleted) > FILES * ROWS // 2:
            return commit(server, "deletes", id=[-1])
        ids = random.randrange(ROWS) * FILES + np.arange(FILES)
        commit(server, "deletes", id=ids)
        deleted.update(ids.tolist())

    def keep_counting(stop):
        while not stop.is_set():
            server.status("POST", "/v1/tables/t/indexes/depot/lookup", {"equals": 0, "count": True})

    end, trials, left = time.monotonic() + (80 if CONTROL else 140), 0, []
    while not left and time.monotonic() < end:
        trials += 1
        if len(deleted) > FILES * ROWS // 2:
            ids = np.array(sorted(deleted))
            for some in np.array_split(ids, FILES // 2):
                commit(server, "rows", id=some, depot=some // FILES % (ROWS // 50))
            deleted.clear()
            erase(server)
        delete()
        stop, before = threading.Event(), server.insist("GET", "/v1/tables/t")["instant"]
        counters = [threading.Thread(target=keep_counting, args=[stop]) for _ in range(4)]
        compaction = threading.Thread(target=server.status, args=["POST", "/v1/tables/t/compact", {"purge": True}])
        for thread in [compaction, *counters]:
            thread.start()
        while not CONTROL and compaction.is_alive():
            delete()
            events = server.insist("GET", "/v1/tables/t/timeline")["events"]
            if any(event["kind"] == "compact" and event["instant"] > before for event in events):
                break
        compaction.join()
        stop.set()
        for thread in counters:
            thread.join()
        left = erase(server)
    found = 0
    if left:
        print(f"Trial {trials}: erasure leaves {len(left)} files, such as {left[0]}")
        for _ in range(2):
            time.sleep(2)
            left = erase(server)
        for file in site.store.rglob("*.parquet"):
            found += len(deleted.intersection(pq.read_table(file, columns=["id"])["id"].to_pylist()))
        commit(server, "deletes", id=[-1])
        print(f"After one more write, erasure leaves {len(erase(server))} files")
    return not left, f"expected no deleted row in the store after erasure, got {found} in {len(left)} files, in {trials} trials"


run(case)
