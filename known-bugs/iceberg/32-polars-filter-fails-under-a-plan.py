"""A filtered Polars scan crashes, since PyIceberg 0.11 drops the bounds from a server's plan. --control has no filter."""

import polars as pl

from rig import CONTROL, Rig, main


def case():
    with Rig() as rig:
        rig.create("parcels", {"id": "long"})
        rig.write("parcels", {"id": [2]})
        scan = pl.scan_iceberg(rig.catalog().load_table("default.parcels"))
        try:
            got = (scan if CONTROL else scan.filter(pl.col("id") == 2)).collect().rows()
        except Exception as error:
            got = repr(error)
        return got == [(2,)], f"expected [(2,)], got {got}"


main(case)
