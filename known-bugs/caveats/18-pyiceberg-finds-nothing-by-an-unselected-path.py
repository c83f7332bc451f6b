"""With `warehouse=plain`, PyIceberg finds nothing by a column that is only in the files' paths, unless it selects that column.

--control selects it.
"""

import numpy as np
from pyiceberg.catalog import load_catalog
from rig import CONTROL, run

ROWS = 700_000


def case(site):
    node = site.node()
    site.put("parcels/depot=LHR/a.parquet", {"id": np.arange(ROWS), "noise": np.random.default_rng(1).integers(1 << 62, size=ROWS)})
    node.cli("import", "t", site.lake / "parcels")
    table = load_catalog("tm", type="rest", uri=node.url + "/iceberg", warehouse="plain").load_table("default.t")
    got = {condition: table.scan(condition, selected_fields=("id", "depot") if CONTROL else ("id",)).to_arrow().num_rows
           for condition in ("depot = 'LHR'", "depot IS NOT NULL")}
    return set(got.values()) == {ROWS}, f"expected {ROWS} rows, got {got}"


run(case)
