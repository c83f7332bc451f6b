"""A file's deletion vector is read whole, so a scan of a file with 32 million deleted rows ends a server of 64 MiB.

--control deletes one row.
"""

import numpy as np
from rig import CONTROL, attempt, run

ROWS = 32_000_000


def case(site):
    node = site.node(heap_mib=2048)
    node.create("t", {"id": "long"}, key=["id"])
    ids = np.zeros(ROWS, np.int64)
    ids[0] = 1
    node.import_file("t", site.put("a.parquet", {"id": ids}))
    node.index("t", "id", "id")
    node.write("t", {"id": [1 if CONTROL else 0]}, "deletes")
    deleted = node.call("GET", "/v1/tables/t")["instant"]
    node.call("POST", "/v1/tables/t/compact", {}, timeout=500)
    node.stop()
    small = site.node(role="server", heap_mib=64)
    got = attempt(lambda: len(small.rows("t", at=deleted, limit=5000)))
    return got == (5000 if CONTROL else 1), f"expected the live rows, got {got}, and in the log {small.log.read_text()[-100:]!r}"


run(case)
