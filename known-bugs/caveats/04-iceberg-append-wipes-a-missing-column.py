"""A PyIceberg append of a data frame with only `id` and `status` wipes the postcode of the row that it replaces.

The client fills the column with nulls itself, and the table has the default settings. --control appends whole rows.
"""

import pyarrow as pa
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "status": "string", "postcode": "string"}, key=["id"])
    node.write("t", {"id": [1], "status": ["new"], "postcode": ["SW1A 1AA"]})
    rows = pa.table({"id": [1], "status": ["delivered"]}, pa.schema([pa.field("id", pa.int64(), False), ("status", pa.string())]))
    try:
        reply = pyiceberg_table(node, "t").append(rows.append_column("postcode", [["SW1A 1AA"]]) if CONTROL else rows)
    except Exception as error:
        reply = repr(error)[:200]
        assert not CONTROL, reply
    got = node.rows("t")
    return got[0]["postcode"] == "SW1A 1AA", f"expected a refusal or the postcode SW1A 1AA, got {reply or 'success'} and {got}"


run(case)
