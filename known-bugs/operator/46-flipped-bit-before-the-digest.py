"""A bit flips in an imported file of over 4 MiB that has no checksums and no digest yet, and a scan gives another value.

--control flips nothing.
"""

import os

import pyarrow as pa
import pyarrow.parquet as pq
from rig import CONTROL, PARQUET, attempt, run

ROWS, VICTIM = 700_000, 654_321


def case(site):
    node = site.node("--set=upkeep_millis=3600000")
    node.create("t", {"id": "long"})
    file = site.put("a.parquet", {"id": range(ROWS)}, compression="none", use_dictionary=False)
    node.import_file("t", file)
    node.kill()
    if not CONTROL:
        before, data = file.stat(), bytearray(file.read_bytes())
        data[data.index(VICTIM.to_bytes(8, "little") + (VICTIM + 1).to_bytes(8, "little"))] ^= 1
        file.write_bytes(data)
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    node.start()
    got = attempt(lambda: node.call("GET", "/v1/tables/t/rows", headers={"Accept": PARQUET}))
    if isinstance(got, str):
        return not CONTROL, f"got {got}"
    missing = set(range(ROWS)) - set(pq.read_table(pa.BufferReader(got), use_threads=False)["id"].to_pylist())
    return not missing, f"expected every id or an error, and the missing ids are {sorted(missing)}"


run(case)
