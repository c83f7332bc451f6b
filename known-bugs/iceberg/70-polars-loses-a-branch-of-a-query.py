"""Polars, set as docs/engines.md says for using an index, silently loses one branch of a query that filters a frame in two ways.

It is Polars' own fault, and the same on a plain Iceberg table. But the manual advised reader_override="pyiceberg". The script sets
that only if the manual does, and demands that the index is used. --control never sets it.
"""
# Fixed.

import polars as pl

from rig import CONTROL, run
from rig.engines import pyiceberg_table
from rig.nodes import ROOT


def case(site):
    node = site.node()
    node.create("parcels", {"id": "long", "depot": "long"})
    for depot in range(10):
        node.write("parcels", {"id": range(depot, 100, 10), "depot": [depot] * 10})
    node.index("parcels", "by_depot", "depot")
    table = pyiceberg_table(node, "parcels")
    plan, planned = table.catalog.plan_scan, []
    table.catalog.plan_scan = lambda *request: planned.append(plan(*request)) or planned[-1]
    advised = not CONTROL and "reader_override" in (ROOT / "docs/engines.md").read_text()
    parcels = pl.scan_iceberg(table, reader_override="pyiceberg" if advised else None)
    got = pl.concat([parcels.filter(pl.col("depot") == 5), parcels.filter(pl.col("depot") == 7)]).collect()
    rows = [sum(task.file.record_count for task in tasks) for tasks in planned]
    return got.height == 20 and set(rows) == {10}, f"expected 20 rows from plans of 10, got {got.height} from plans of {rows}"


run(case)
