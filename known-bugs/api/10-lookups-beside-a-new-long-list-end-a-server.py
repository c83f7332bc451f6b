"""Eight lookups of one value run a server of 1 GiB out of memory while a file with one long list is debt to an index on that list.

The list has 2 million numbers, which is within the limit of 64 MiB of entries for a row. Each lookup makes all its keys, with a hash
set of over 200 MB, and claims none of that. The worker is away here, so that the debt lasts.
--control has the same elements in 2,000 rows.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from kit import ask, ran_out, start
from rig import CONTROL, run

ELEMENTS = 2_000_000


def case(site):
    server = start(site, role="server", heap_mib=1024)
    worker = start(site, role="worker")
    server.create("t", {"id": "long", "barcodes": "list<long>"})
    server.write("t", {"id": [-1], "barcodes": [[-1]]})
    server.index("t", "barcode", "barcodes[]")
    worker.kill()
    step = 1000 if CONTROL else ELEMENTS
    starts = range(0, ELEMENTS, step)
    server.commit("t", files=[site.put("a.parquet", {"id": starts, "barcodes": [list(range(i, i + step)) for i in starts]}).as_uri()])
    with ThreadPoolExecutor(8) as pool:
        got = Counter(pool.map(lambda _: ask(server, "POST", "/v1/tables/t/indexes/barcode/lookup", {"equals": -1}).split()[0], range(24)))
    died = ran_out(server)
    return not died, f"expected rows or refusals from a server that lives, got {dict(got)} (out of memory: {died})"


run(case)
