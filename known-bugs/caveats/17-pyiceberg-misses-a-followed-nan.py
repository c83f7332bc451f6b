"""PyIceberg's `x IS NAN` and `x != 1.0` miss a NaN that the statistics of a followed table's file hide.

PyIceberg itself wrote the file. Own tables are guarded against this.
--control reads the same rows from an own table.
"""

import pyarrow as pa
from kit import follow, sql_lake
from pyiceberg.exceptions import BadRequestError
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    def read(condition):
        try:
            return pyiceberg_table(node, "t").scan(condition).to_arrow()["id"].to_pylist()
        except BadRequestError:
            return "error"

    rows = pa.table({"id": [1, 2], "x": [1.0, float("nan")]})
    sql_lake(site).create_table("db.t", rows.schema).append(rows)
    node = site.node()
    if CONTROL:
        node.create("t", {"id": "long", "x": "double"})
        node.write("t", rows)
    else:
        follow(node)
    got = {condition: read(condition) for condition in ("x IS NAN", "x != 1.0")}
    return all(one in ([2], "error") for one in got.values()), f"expected the row 2 or an error, got {got}"


run(case)
