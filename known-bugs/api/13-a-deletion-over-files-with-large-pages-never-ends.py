"""A deletion by condition never ends if eight of its files' pages do not fit a worker's heap together, though each fits well.

One task opens eight files at once. The last finds that "other work has the memory", which is the task's own, so the whole task fails
as `unavailable` and is tried again for ever, with nothing in any log. Meanwhile it holds a slot, and the table's compaction and
cleanup. The same rows in small pages take seconds, and --control has only those.
"""

import time

import numpy as np
import pyarrow as pa

from kit import ask, start
from rig import CONTROL, run

FILES, ROWS, ELEMENTS = 8, 10_000, 500
CODES = pa.ListArray.from_arrays(np.arange(ROWS + 1, dtype=np.int32) * ELEMENTS, np.arange(ROWS * ELEMENTS))


def delete(site, server, table, rows_per_page, seconds):
    server.create(table, {"codes": "list<long>"})
    for i in range(FILES):
        server.import_file(table, site.put(f"{table}/{i}.parquet", {"codes": CODES}, use_dictionary=False,
                                           column_encoding="DELTA_BINARY_PACKED", max_rows_per_page=rows_per_page))
    begun = time.monotonic()
    reply = ask(server, "POST", f"/v1/tables/{table}/deletes", {"request_id": "prune-1", "column": "codes[]", "equals": 7}, timeout=seconds)
    return reply, round(time.monotonic() - begun)


def case(site):
    server = start(site, role="server", heap_mib=512)
    start(site, role="worker", heap_mib=512)
    first, usual = delete(site, server, "small", 200, 120)
    assert first.startswith("200"), first
    got, seconds = delete(site, server, "large", 200 if CONTROL else ROWS, max(60, 10 * usual))
    return got.startswith("200"), f"expected the deletion to end, as it does in {usual} s with small pages, got after {seconds} s: {got[:120]}"


run(case)
