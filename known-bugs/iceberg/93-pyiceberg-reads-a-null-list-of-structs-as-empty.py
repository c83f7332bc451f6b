"""PyIceberg reads a null list of structs as an empty one. --control has a list of numbers."""

import pyarrow as pa
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node(role="server")
    node.create("t", {"legs": "list<long>" if CONTROL else "list<struct<n:long>>"})
    node.write("t", {"legs": pa.array([None], pa.list_(pa.int64() if CONTROL else pa.struct({"n": pa.int64()})))})
    assert node.rows("t") == [{"legs": None}]
    got = pyiceberg_table(node, "t").scan().to_arrow()["legs"].to_pylist()
    return got == [None], f"expected [None], got {got}"


run(case)
