"""Forty scans at once of a value of 12 MiB run a server of 320 MiB out of memory if its cache is full of footers.

It is a race. --control leaves the cache empty.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from rig import CONTROL, run


def case(site):
    def scan(table, query=""):
        return server.status("GET", f"/v1/tables/{table}/rows{query}", headers={"Accept": "text/csv"})

    server = site.node(role="server", heap_mib=320)
    site.node(role="worker")
    server.cli("import", "pages", site.put("page.parquet", {"text": ["x" * (12 << 20)]}))
    if not CONTROL:
        zeros = pa.array([0] * 100)
        first = site.put("wide/0.parquet", {f"c{i}": zeros for i in range(300)}, row_group_size=1)
        for copy in range(1, 20):
            shutil.copy(first, first.with_stem(str(copy)))
        server.cli("import", "wide", first.parent)
    got = set()
    for _ in range(2):
        if not CONTROL:
            got.add(scan("wide", "?columns=c0"))
        with ThreadPoolExecutor(40) as threads:
            got.update(threads.map(scan, ["pages"] * 40))
    return got <= {200, 503}, f"expected 200 or 503, got {got}"


run(case)
