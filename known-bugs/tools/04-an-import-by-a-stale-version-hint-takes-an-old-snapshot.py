"""An export is registered in a catalog, as the command advises, and gets an append and a delete there. Its folder is then imported.

The manual allows "a folder that has version-hint.text". The import took the export's first snapshot. The control names the metadata file.
"""
# Fixed.

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog

from kit import start, tried
from rig import CONTROL, run


def case(site):
    node, folder = start(site), site.lake / "orders"
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1, 2]})
    node.cli("export", "t", folder)
    catalog = SqlCatalog("c", uri=f"sqlite:///{site.folder}/catalog.db", warehouse=site.lake.as_uri())
    catalog.create_namespace("db")
    table = catalog.register_table("db.orders", f"{folder.as_uri()}/metadata/v1.metadata.json")
    table.append(pa.table({"id": [3]}))
    table.delete("id = 1")
    expected = sorted(table.scan().to_arrow()["id"].to_pylist())
    said = tried(lambda: node.cli("import", "back", table.metadata_location if CONTROL else folder))
    if said.startswith("error"):
        return not CONTROL, f"the import was refused: {said}"
    got = sorted(row["id"] for row in node.rows("back"))
    return got == expected, f"expected the ids {expected} or a refusal. The import said {said.strip()!r}, and gave {got}"


run(case)
