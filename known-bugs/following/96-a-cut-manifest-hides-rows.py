"""A source's manifest, or its list of manifests, was cut short inside a block, as by a full disk or a copy that broke off.
The table is followed or imported with no error and lacks rows, and `index verify` calls it exact.

--control leaves the files whole.
"""
# Fixed.

from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from rig import CONTROL, attempt, run

ROWS = 3


def case(site):
    (site.folder / "lake.properties").write_text(f"type=jdbc\nuri=jdbc:sqlite:{site.folder}/catalog.db\nwarehouse={site.lake}\n")
    catalog = SqlCatalog("lake", uri=f"sqlite:///{site.folder}/catalog.db", warehouse=site.lake.as_uri())
    catalog.create_namespace("db")
    node = site.node()
    rows = pa.table({"id": range(ROWS)})

    def count(route, table, **request):
        node.insist("POST", route, {"table": table, **request})
        return len(node.rows(table))

    got = {}
    for name in ("manifest", "list"):
        table = catalog.create_table(f"db.{name}", rows.schema, properties={"gc.enabled": "false"})
        for row in range(ROWS):
            table.append(rows.slice(row, 1))
        snapshot = table.current_snapshot()
        uri = snapshot.manifest_list if name == "list" else snapshot.manifests(table.io)[0].manifest_path
        file = Path(uri.removeprefix("file://"))
        if not CONTROL:
            file.write_bytes(file.read_bytes()[:-30])
        got[f"followed {name}"] = attempt(lambda name=name: count("/v1/follows", f"followed_{name}", catalog="lake", source=f"db.{name}"))
        got[f"imported {name}"] = attempt(
            lambda name=name, table=table: count("/v1/imports", f"imported_{name}", source=table.metadata_location, format="iceberg"))
    right = all(one == ROWS or (not CONTROL and "Avro" in str(one)) for one in got.values())
    return right, f"Expected {ROWS} rows or a refusal that names the cause, and got {got}"


run(case)
