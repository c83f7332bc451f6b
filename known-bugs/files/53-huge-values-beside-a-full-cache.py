"""Forty scans at once of a value of 12 MiB run a server of 320 MiB out of memory if its cache is full of footers.

It is a race. --control leaves the cache empty.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from cluster import CONTROL, Cluster, run


def scan(cluster: Cluster, table: str, query: str = "") -> int | str:
    try:
        return cluster.request("GET", f"/v1/tables/{table}/rows{query}", headers={"Accept": "text/csv"}).status_code
    except requests.RequestException as error:
        return type(error).__name__


def case(cluster: Cluster) -> tuple[bool, str, str]:
    cluster.up(server_heap_mib=320)
    cluster.cli("import", "pages", cluster.put("page.parquet", {"text": ["x" * (12 << 20)]}))
    if not CONTROL:
        zeros = pa.array([0] * 100)
        first = cluster.put("wide/0.parquet", {f"c{i}": zeros for i in range(300)}, row_group_size=1)
        for copy in range(1, 20):
            shutil.copy(first, first.with_stem(str(copy)))
        cluster.cli("import", "wide", first.parent)
    got: set[int | str] = set()
    for _ in range(2):
        if not CONTROL:
            got.add(scan(cluster, "wide", "?columns=c0"))
        with ThreadPoolExecutor(40) as threads:
            got.update(threads.map(lambda _: scan(cluster, "pages"), range(40)))
    return got <= {200, 503}, "200 or 503", str(got)


run(case, start=False)
