"""One committed row of 120 KB ends every worker that starts, for good, if an index on a list includes a column.

The row has 20,000 elements and a note of 50,000 characters. A row's entries may take 64 MiB, but that is checked before each gets its
copy of the note, and then they take 1 GB in one array. The file stays debt, so each new worker gets the same task and runs out of
memory.
--control has a short note.
"""

import time

from kit import ran_out, start
from rig import CONTROL, attempt, run
from rig.nodes import wait_for

STARTS = 3


def case(site):
    server = start(site, role="server", heap_mib=1024)
    worker = start(site, role="worker", heap_mib=1800)
    server.create("t", {"id": "long", "note": "string", "barcodes": "list<long>"})
    server.write("t", {"id": [1], "note": ["short"], "barcodes": [[-1]]})
    server.insist("POST", "/v1/tables/t/indexes", {"name": "barcode", "columns": ["barcodes[]"], "include": ["note"]})
    wait_for("the index", lambda: server.insist("GET", "/v1/tables/t/indexes/barcode")["state"] == "ready")
    file = site.put("a.parquet", {"id": [2], "note": ["x" * (10 if CONTROL else 50_000)], "barcodes": [list(range(20_000))]})
    committed = attempt(lambda: server.commit("t", files=[file.as_uri()])) or "a commit"
    deaths = 0
    for _ in range(STARTS):
        end = time.monotonic() + 20
        while worker.process.poll() is None and time.monotonic() < end:
            time.sleep(0.2)
        if not ran_out(worker):
            break
        deaths += 1
        worker.log.write_text("")
        worker.process = site.spawn(worker.command, worker.log, worker.environment)
    return deaths == 0 and not ran_out(server), f"expected a worker that lives, got {committed} and then {deaths} of {STARTS} workers out of memory"


run(case)
