"""Polars, set as docs/engines.md says for using an index, silently loses one branch of a query that filters a frame in two ways.

It is Polars' own fault, and the same on a plain Iceberg table. But the manual advises reader_override="pyiceberg". A scan_iceberg for
each branch is right.
--control leaves the option out.
"""

import polars as pl

from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node()
    node.create("parcels", {"id": "long", "depot": "long"})
    node.write("parcels", {"id": range(100), "depot": [id % 10 for id in range(100)]})
    node.index("parcels", "by_depot", "depot")
    parcels = pl.scan_iceberg(pyiceberg_table(node, "parcels"), reader_override=None if CONTROL else "pyiceberg")
    got = pl.concat([parcels.filter(pl.col("depot") == 5), parcels.filter(pl.col("depot") == 7)]).collect()
    return got.height == 20, f"expected 20 rows of the depots 5 and 7, got {got.height} of {sorted(set(got['depot']))}"


run(case)
