"""While 24 lookups by `equals` scan a large new file of one table, a lookup in another table, of one row, waits for many seconds.

A lookup by `equals` holds one of a few turns until its first row. The scan of a debt file never gives that turn up, and is not held to
the share of large requests. The worker is away here, so that the debt lasts.
--control asks the same as `in` with one value, which takes no turn.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from kit import ask, start
from rig import CONTROL, run


def case(site):
    server = start(site, role="server", heap_mib=1024)
    worker = start(site, role="worker")
    for table in "small", "large":
        server.create(table, {"code": "string"})
        server.write(table, {"code": ["a"]})
        server.index(table, "code", "upper(code)")
    worker.kill()
    file = site.put("a.parquet", {"code": pa.array(np.arange(30_000_000)).cast(pa.string())}, use_dictionary=False)
    server.commit("large", files=[file.as_uri()])
    condition = {"in": ["a"]} if CONTROL else {"equals": "a"}
    waits = []
    with ThreadPoolExecutor(24) as pool:
        scans = [pool.submit(ask, server, "POST", "/v1/tables/large/indexes/code/lookup", condition) for _ in range(24)]
        while not all(scan.done() for scan in scans):
            time.sleep(0.3)
            begun = time.monotonic()
            assert server.lookup("small", "code", equals="a") == [{"code": "a"}]
            waits.append(time.monotonic() - begun)
    return max(waits) < 2, f"expected the small lookups to take well under 2 s, got up to {max(waits):.2f} s in {len(waits)} lookups"


run(case)
