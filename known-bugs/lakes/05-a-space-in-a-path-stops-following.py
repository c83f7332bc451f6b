"""A table that delta-rs partitions by a column with a space in its name cannot be followed.

delta-rs leaves a space in a logged path as it is, and reads such a table. Tidemark parses the path as a strict URI, so from the first
row on every read is `not_ready` for good. The same happens after convert_to_deltalake of a folder such as `city=New York`, and with a
colon in the column's name.
--control names the column with an underscore.
"""

from kit import delta_rs, follow
from rig import CONTROL, attempt, run


def case(site):
    node, place, column = site.node(), site.lake / "t", "Depot_Name" if CONTROL else "Depot Name"
    rows = [{"id": 1, column: "Hull"}]
    delta_rs(f"DeltaTable.create(place, pa.Table.from_pylist({rows}).schema, partition_by=[{column!r}])", place)
    follow(node, "t", place)
    node.index("t", "id", "id")
    stock = delta_rs(f"write_deltalake(place, pa.Table.from_pylist({rows}), mode='append')\n"
                     "print(DeltaTable(place).to_pyarrow_table().to_pylist())", place)
    if stock != str(rows):
        raise RuntimeError(f"delta-rs reads {stock}")
    got = attempt(lambda: node.lookup("t", "id", equals=1))
    return got == rows, f"expected {rows} as in delta-rs, got {got}"


run(case)
