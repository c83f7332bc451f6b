"""Polars leaves out live rows of a followed table, with no error.

A position delete file with no exact bounds of its paths is planned with every file of its partition, and Polars applies its positions
to each. That is Polars' fault, and the same on the source, but it is neither guarded nor listed.
--control deletes by a vector of format version 3.
"""

import polars
from kit import Lake, follow
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node()
    lake = Lake(node)
    lake.create(columns={"id": "long"}, properties={"format-version": "3" if CONTROL else "2"})
    lake.write(files=[{"from": first, "to": first + 4, "row": {"id": "#"}} for first in (0, 4)])
    lake.write(positions=1)
    follow(node)
    expected = sorted(row["1"] for row in lake.read())
    table = pyiceberg_table(node, "t")
    try:
        got = sorted(polars.scan_iceberg(table).collect()["id"])
    except Exception as error:
        return not CONTROL, f"expected {expected} or an error, got {error!r}"
    return got == expected, f"expected {expected} or an error, got {got}"


run(case)
