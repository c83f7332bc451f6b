"""Polars crashes on a filter of a path's column, since PyIceberg drops the bounds from a server's plan. --control has no filter."""

import polars as pl
import pyarrow as pa
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node()
    schema = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    site.put("parcels/hour=7/a.parquet", pa.table({"id": [2]}, schema))
    node.cli("import", "parcels", site.lake / "parcels")
    scan = pl.scan_iceberg(pyiceberg_table(node, "parcels"))
    try:
        got = (scan if CONTROL else scan.filter(pl.col("hour") == 7)).collect().rows()
    except Exception as error:
        got = repr(error)
    return got == [(2, 7)], f"expected [(2, 7)], got {got}"


run(case)
