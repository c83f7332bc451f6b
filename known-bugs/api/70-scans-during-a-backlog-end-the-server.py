"""A dozen scans of a table whose backlog of keys is over the server's limit end that server with OutOfMemoryError.

docs/promises.md: such reads "become slow, but they are answered", and "an overloaded server answers 503". With a stored tail, every row
of a scan becomes a TailHit and an entry of StoredTail's maps, which no account of memory counts. The worker is away, and
tail_heap_keys=500 only makes the backlog small. --defaults writes 16 million keys instead. --control has a backlog below the limit.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from rig import CONTROL, run

DEFAULTS = "--defaults" in sys.argv
FILES, ROWS = 8, 500_000


def case(site):
    def scan(_):
        try:
            reply = requests.get(server.url + "/v1/tables/t/rows", headers={"Accept": "application/vnd.apache.arrow.stream"}, stream=True, timeout=150)
            return sum(batch.num_rows for batch in pa.ipc.open_stream(reply.raw)) if reply.ok else reply.status_code
        except Exception:
            return "cut"

    server = site.node(*([] if DEFAULTS else ["--set=tail_heap_keys=500"]), role="server", heap_mib=512)
    server.create("t", {"id": "long"}, key=["id"])
    files = [site.put(f"{i}.parquet", {"id": range(i * ROWS, (i + 1) * ROWS)}).as_uri() for i in range(FILES)]
    server.commit("t", files=files, **{"import": True})
    for i in range(32 if DEFAULTS else 3):
        first = i % FILES * ROWS
        server.write("t", {"id": range(first, first + (100 if CONTROL else ROWS if DEFAULTS else 1000))})
    with ThreadPoolExecutor(12) as threads:
        got = Counter(threads.map(scan, range(12)))
    errors = [line[:160] for line in server.log.read_text().splitlines() if "OutOfMemoryError" in line]
    return not errors and server.process.poll() is None, f"expected rows or 503, got {dict(got)}, exit status {server.process.poll()}, {errors[:1]}"


run(case)
