"""An imported file is overwritten between a query's plan and its read, and PyIceberg gives rows that were never committed.

--control overwrites it before the plan, which is then refused.
"""

from pyiceberg.io.pyarrow import ArrowScan
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.import_file("t", site.put("a.parquet", {"id": [1, 2]}))
    scan = pyiceberg_table(node, "t").scan()
    if CONTROL:
        site.put("a.parquet", {"id": [8, 9]})
    try:
        tasks = list(scan.plan_files())
        site.put("a.parquet", {"id": [8, 9]})
        got = ArrowScan(scan.table_metadata, scan.io, scan.projection(), scan.row_filter).to_table(tasks)["id"].to_pylist()
    except Exception as error:
        return "a.parquet" in str(error), f"expected [1, 2] or an error that names the file, got {error!r}"[:300]
    return got == [1, 2], f"expected [1, 2] or an error, got {got}"


run(case)
