"""Four uploads at once, of 3,000 rows and 2 MB each, run a server of 1 GiB out of memory if an index on a list includes a column.

Each row has 100 barcodes and a note of 1,000 characters. Every element's entry holds a copy of the note, but an upload's claim counts
the note once for a row. So each upload takes over 256 MiB where it has claimed 20, and is neither split into parts nor made to wait.
--control has the same index with no included column.
"""

from concurrent.futures import ThreadPoolExecutor

from kit import ran_out, start
from rig import CONTROL, attempt, run
from rig.nodes import wait_for

ROWS, ELEMENTS, WRITERS = 3000, 100, 4


def case(site):
    server = start(site, role="server", heap_mib=1024)
    start(site, role="worker", heap_mib=1800)
    server.create("t", {"id": "long", "note": "string", "barcodes": "list<long>"})
    server.insist("POST", "/v1/tables/t/indexes", {"name": "barcode", "columns": ["barcodes[]"], **({} if CONTROL else {"include": ["note"]})})
    wait_for("the index", lambda: server.insist("GET", "/v1/tables/t/indexes/barcode")["state"] == "ready")
    rows = {"id": range(ROWS), "note": [str(i).ljust(1000, "x") for i in range(ROWS)],
            "barcodes": [list(range(i * ELEMENTS, (i + 1) * ELEMENTS)) for i in range(ROWS)]}
    with ThreadPoolExecutor(WRITERS) as pool:
        replies = list(pool.map(lambda _: attempt(lambda: server.part("t", rows)), range(3 * WRITERS)))
    failed = [reply for reply in replies if reply.startswith("error")]
    died = ran_out(server)
    return not died, f"expected parts or refusals from a server that lives, got {len(failed)} errors in {len(replies)} uploads (out of memory: {died})"


run(case)
