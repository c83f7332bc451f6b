"""A bit flips in an imported file of over 4 MiB that has no checksums and no digest yet, and a scan gives another value.

--control flips nothing.
"""

import os

import pyarrow as pa
import pyarrow.parquet as pq
import requests
from opskit import CONTROL, PARQUET, run

ROWS, VICTIM = 700_000, 654_321


def case(site):
    node = site.node("node", options=["--set=upkeep_millis=3600000"]).start()
    node.create("t", id="long")
    file = site.put("a.parquet", pa.table({"id": range(ROWS)}), compression="none", use_dictionary=False)
    node.commit("t", files=[file.as_uri()], **{"import": True})
    node.kill()
    if not CONTROL:
        before, data = file.stat(), bytearray(file.read_bytes())
        data[data.index(VICTIM.to_bytes(8, "little") + (VICTIM + 1).to_bytes(8, "little"))] ^= 1
        file.write_bytes(data)
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    node.start()
    try:
        reply = requests.get(node.url + "/v1/tables/t/rows", headers={"Accept": PARQUET}, timeout=60)
        reply.raise_for_status()
    except requests.RequestException as error:
        return not CONTROL, f"The scan failed: {error}"
    missing = set(range(ROWS)) - set(pq.read_table(pa.BufferReader(reply.content), use_threads=False)["id"].to_pylist())
    return not missing, f"Expected every id or an error; the missing ids are {sorted(missing)}"


run(case)
