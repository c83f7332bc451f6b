"""A sorted index on the key of a newly followed table of upserts waits for itself, and no read works for five minutes.

The first snapshot's equality deletes wait until the index is ready, and the index waits until they are applied. All settings are the
defaults.
--control asks for a hash index.
"""

import time

from kit import Lake, follow
from rig import CONTROL, attempt, run

PATIENCE = 75


def case(site):
    node = site.node()
    lake = Lake(node)
    lake.create(columns={"id": "long", "status": "string"})
    lake.write(rows={"from": 0, "to": 600_000, "row": {"id": "#", "status": "new"}})
    lake.write(rows=[{"id": 7, "status": "delivered"}], deletes=[{"id": 7}], by=["id"])
    follow(node)
    node.insist("POST", "/v1/tables/t/indexes", {"name": "id", "columns": ["id"], **({"layout": "hash"} if CONTROL else {})})
    start = time.monotonic()
    while (index := node.insist("GET", "/v1/tables/t/indexes/id?wait_ms=1000"))["state"] == "building" and time.monotonic() - start < PATIENCE:
        pass
    seconds = time.monotonic() - start
    scan = attempt(lambda: len(node.rows("t", limit=1)))
    found = attempt(lambda: node.lookup("t", "id", equals=7)) if index["state"] == "ready" else None
    return found == [{"id": 7, "status": "delivered"}] and scan == 1, (
        f"expected a ready index on 600,000 rows and a scan that answers; after {seconds:.0f} s it is {index['state']}"
        f" with {index.get('rows_done')} rows done, the lookup gives {found}, and the scan {scan}")


run(case)
