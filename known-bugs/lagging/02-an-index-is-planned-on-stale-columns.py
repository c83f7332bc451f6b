"""An index that is asked for just after its column was added to the source is refused, since the request uses old columns.

After a drop and an addition the build is accepted and fails.
--control reads the table first.
"""

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import StringType
from rig import CONTROL, attempt, run


def case(site):
    database = site.folder / "catalog.db"
    catalog = SqlCatalog("lake", uri=f"sqlite:///{database}", warehouse=site.lake.as_uri())
    (site.folder / "lake.properties").write_text(f"type=jdbc\nuri=jdbc:sqlite:{database}\nwarehouse={site.lake}\n")
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema([("id", pa.int64())]))
    table.append(pa.table({"id": [0]}))
    node = site.node()
    node.cli("follow", "t", "lake.db.t")
    got = []
    for column in "abc":
        table.update_schema().add_column(column, StringType()).commit()
        table.append(pa.table({"id": [1], column: ["A"]}))
        if CONTROL:
            node.rows("t")
        got.append(attempt(lambda: node.index("t", column, column)["state"]))
    return got == ["ready"] * 3, f"expected three ready indexes, got {[one[:90] for one in got]}"


run(case)
