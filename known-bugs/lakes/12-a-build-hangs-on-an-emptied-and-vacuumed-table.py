"""An index of a Delta table that was emptied and vacuumed stays `building`, and the vacuumed version stays `unavailable`.

The build reads the files of the retained versions. A missing one counts as deleted only if a file of the current version can be seen,
or if the source has forgotten its version. An empty table has no file, and a vacuum makes Delta forget no version. The log, which lies
in the same folder and was just read, is not taken as a witness.
--control leaves one row in the table.
"""

import time

from kit import delta_rs, follow
from rig import CONTROL, run


def case(site):
    node, place = site.node(), site.lake / "t"
    delta_rs("write_deltalake(place, pa.table({'id': [1, 2]}))", place)
    follow(node, "t", place)
    delta_rs(f"DeltaTable(place).delete('id <= {1 if CONTROL else 2}')\n"
             "DeltaTable(place).vacuum(0, dry_run=False, enforce_retention_duration=False)", place)
    node.rows("t")
    index = node.insist("POST", "/v1/tables/t/indexes", {"name": "id", "columns": ["id"]})
    deadline = time.monotonic() + 45
    while index["state"] == "building" and time.monotonic() < deadline:
        index = node.insist("GET", "/v1/tables/t/indexes/id?wait_ms=1000")
    status = node.status("GET", "/v1/tables/t/rows?snapshot_id=0")
    right = index["state"] == "ready" and status in (200, 410)
    return right, f"expected a ready index within 45 s and 410 for version 0, got a {index['state']} index (reason: {index['reason']}) and {status}"


run(case)
