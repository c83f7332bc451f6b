"""A PyIceberg append of a data frame with only `id` and `status` wipes the postcode of the row that it replaces.

The client fills the column with nulls itself, and the table has the default settings. A second table refuses missing
columns, and so must also refuse a declared upsert. --control upserts whole rows.
"""
# Fixed.

import pyarrow as pa
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def postcode_after_append(node, table, refusing, warehouse):
    node.create(table, {"id": "long", "status": "string", "postcode": "string"}, key=["id"])
    node.write(table, {"id": [1], "status": ["new"], "postcode": ["SW1A 1AA"]})
    if refusing:
        node.insist("POST", f"/v1/tables/{table}/input", {"missing_columns": "refuse"}, headers=node.seen(table))
    rows = pa.table({"id": [1], "status": ["delivered"]}, pa.schema([pa.field("id", pa.int64(), False), ("status", pa.string())]))
    handle = pyiceberg_table(node, table, warehouse="upserts" if CONTROL else warehouse)
    try:
        handle.append(rows.append_column("postcode", [["SW1A 1AA"]]) if CONTROL else rows)
    except Exception as error:
        assert not CONTROL, repr(error)[:200]
    return node.rows(table)[0]["postcode"]


def case(site):
    node = site.node()
    cases = [("t", False, "default"), ("refusing", True, "default"), ("upserted", True, "upserts")]
    got = {table: postcode_after_append(node, table, *rest) for table, *rest in cases}
    return set(got.values()) == {"SW1A 1AA"}, f"expected a refusal or the postcode SW1A 1AA, got {got}"


run(case)
