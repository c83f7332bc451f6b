"""One scan as Parquet of 3,500 columns runs a server of 320 MiB out of memory. --control asks for CSV."""

import pyarrow as pa
from rig import CONTROL, PARQUET, run


def case(site):
    server = site.node(role="server", heap_mib=320)
    site.node(role="worker")
    zeros = pa.array([0] * 5000)
    server.cli("import", "t", site.put("a.parquet", {f"c{i}": zeros for i in range(3500)}))
    got = server.status("GET", "/v1/tables/t/rows", headers={"Accept": "text/csv" if CONTROL else PARQUET})
    return got in (200, 413), f"expected 200 or 413, got {got}"


run(case)
