"""With `warehouse=plain`, PyIceberg finds nothing by a column that is only in the files' paths, unless it selects that column.

The files are too many to copy. --control has one file fewer, so that they are copied.
"""
# Fixed.

from pyiceberg.catalog import load_catalog
from rig import CONTROL, run

ROWS = 256 if CONTROL else 257


def case(site):
    node = site.node()
    for row in range(ROWS):
        site.put(f"parcels/depot=LHR/{row}.parquet", {"id": [row]})
    node.cli("import", "t", site.lake / "parcels")
    table = load_catalog("tm", type="rest", uri=node.url + "/iceberg", warehouse="plain").load_table("default.t")
    try:
        got = {condition: table.scan(condition, selected_fields=("id",)).to_arrow().num_rows
               for condition in ("depot = 'LHR'", "depot IS NOT NULL")}
    except FileNotFoundError as error:
        return not CONTROL and "only-in-paths" in str(error), f"got the error {error}"
    return set(got.values()) == {ROWS}, f"expected {ROWS} rows, got {got}"


run(case)
