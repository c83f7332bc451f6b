"""PyIceberg gets an error if over 256 imported files have a column with no value and of another type. --control has 200."""
# Fixed.

import pyarrow as pa
from rig import CONTROL, run
from rig.engines import pyiceberg_table

FILES = 200 if CONTROL else 257


def case(site):
    node = site.node()
    site.put("days/a.parquet", {"id": [0], "note": ["late"]})
    for row in range(FILES):
        site.put(f"days/b{row}.parquet", {"id": [row], "note": pa.array([None], pa.float64())})
    node.cli("import", "t", site.lake / "days")
    try:
        got = pyiceberg_table(node, "t").scan().to_arrow().num_rows
    except Exception as error:
        got = repr(error)[:300]
    return got == FILES + 1, f"expected {FILES + 1} rows, got {got}"


run(case)
