"""PyIceberg's `inspect.entries()` fails on a table with a deleted row.

--control deletes nothing.
"""

from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node()
    node.create("t", {"id": "long"}, key=["id"])
    node.import_file("t", site.put("a.parquet", {"id": range(1000)}))
    if not CONTROL:
        node.write("t", {"id": [1]}, "deletes")
    table = pyiceberg_table(node, "t")
    try:
        return True, f"got {table.inspect.entries().num_rows} entries"
    except TypeError as error:
        return False, f"expected the entries, got {error!r}"


run(case)
