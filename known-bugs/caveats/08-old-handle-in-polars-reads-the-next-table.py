"""Polars reads a table that was made again through the dropped table's PyIceberg handle, and shows `weight` as `price`.

The handle's catalog has loaded the new table, as it has whenever one program drops and creates it.
--control reads the same handle with PyIceberg, which fails as it should.
"""
# Fixed.

import polars as pl
import pyarrow as pa
from pyiceberg.catalog import load_catalog
from rig import CONTROL, run


def case(site):
    def make(rows):
        table = catalog.create_table("default.t", pa.table(rows).schema)
        table.append(pa.table(rows))
        return table

    catalog = load_catalog("tidemark", type="rest", uri=site.node().url + "/iceberg")
    old = make({"id": [1], "price": [10]})
    catalog.drop_table("default.t")
    make({"id": [2], "weight": [77]})
    try:
        got = old.scan().to_arrow().to_pylist() if CONTROL else pl.scan_iceberg(old).collect().to_dicts()
    except Exception as error:
        return True, f"the old handle failed: {error!r}"[:200]
    return got == [{"id": 1, "price": 10}], f"expected the old row or an error, got {got}"


run(case)
