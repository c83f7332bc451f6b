"""A manifest is overwritten by one of the same length while no server runs, and keeps its time. Scans go on giving the committed rows.

--control verifies an index first.
"""

import os
import shutil
import time
from pathlib import Path

import pyarrow as pa
from kit import follow, patient_ids, sql_lake
from rig import CONTROL, run


def case(site):
    catalog, by_length = sql_lake(site), {}
    for row in range(1, 100):
        table = catalog.create_table(f"db.t{row:02}", pa.schema([("id", pa.int64())]))
        table.append(pa.table({"id": [row]}))
        manifest = Path(table.current_snapshot().manifests(table.io)[0].manifest_path.removeprefix("file://"))
        name, overwritten = by_length.setdefault(manifest.stat().st_size, (f"t{row:02}", manifest))
        if overwritten != manifest:
            break
    node = site.node()
    follow(node, name)
    node.index(name, "id", "id")
    node.stop()
    before = overwritten.stat()
    shutil.copyfile(manifest, overwritten)
    os.utime(overwritten, ns=(before.st_atime_ns, before.st_mtime_ns))
    node.start()
    if CONTROL:
        node.insist("POST", f"/v1/tables/{name}/indexes/id/verify", {})
    deadline = time.monotonic() + 10
    while (got := patient_ids(node, name)) != [row] and time.monotonic() < deadline:
        time.sleep(0.2)
    return got == [row], f"expected the row {row} of the new manifest, got {got}"


run(case)
