"""PyIceberg drops a table, creates it again and scans the handle that it just got: 400, "Cannot find snapshot".

The session's cookie `loaded.*` of the dropped table is not sent to the creation, so it stays, and outranks the new table's. Outside
`default` the creation's cookies miss the table's path, and the error is "the table was made again".
--control creates the second table through a new catalog object.
"""

import pyarrow as pa
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import BadRequestError
from rig import CONTROL, run


def case(site):
    def connect():
        return load_catalog("tm", type="rest", uri=node.url + "/iceberg")

    node, got, rows = site.node(), {}, pa.table({"id": [1]})
    catalog = connect()
    catalog.create_namespace("other")
    for name in "default.t", "other.t":
        catalog.create_table(name, rows.schema).append(rows)
        catalog.drop_table(name)
        table = (connect() if CONTROL else catalog).create_table(name, rows.schema)
        try:
            got[name] = table.scan().to_arrow().to_pylist()
        except BadRequestError as error:
            got[name] = str(error)
    return all(one == [] for one in got.values()), f"expected no rows and no error, got {got}"


run(case)
