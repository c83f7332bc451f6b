"""One scan as Parquet of 3,500 columns runs a server of 320 MiB out of memory. --control asks for CSV."""

import pyarrow as pa
import requests
from cluster import CONTROL, PARQUET, Cluster, run


def case(cluster: Cluster) -> tuple[bool, str, str]:
    cluster.up(server_heap_mib=320)
    zeros = pa.array([0] * 5000)
    cluster.cli("import", "t", cluster.put("a.parquet", {f"c{i}": zeros for i in range(3500)}))
    try:
        got = cluster.request("GET", "/v1/tables/t/rows", headers={"Accept": "text/csv" if CONTROL else PARQUET}).status_code
    except requests.RequestException as error:
        got = type(error).__name__
    return got in (200, 413), "200 or 413", str(got)


run(case, start=False)
