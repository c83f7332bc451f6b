"""With `warehouse=plain`, PyIceberg's `x IS NAN` misses a NaN that the statistics of a followed table's file hide.

--control lets the server plan.
"""
# Fixed.

import pyarrow as pa
from pyiceberg.catalog import load_catalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import BadRequestError

from rig import CONTROL, run


def case(site):
    file, rows = site.folder / "catalog.db", pa.table({"id": [1, 2], "x": [1.0, float("nan")]})
    source = SqlCatalog("lake", uri=f"sqlite:///{file}", warehouse=site.lake.as_uri())
    source.create_namespace("db")
    source.create_table("db.t", rows.schema).append(rows)
    (site.folder / "lake.properties").write_text(f"type=jdbc\nwarehouse={site.lake}\nuri=jdbc:sqlite:{file}?busy_timeout=60000\n")
    node = site.node()
    node.insist("POST", "/v1/follows", {"table": "t", "catalog": "lake", "source": "db.t"})
    catalog = load_catalog("tidemark", type="rest", uri=node.url + "/iceberg", **({} if CONTROL else {"warehouse": "plain"}))
    try:
        got = catalog.load_table("default.t").scan("x IS NAN").to_arrow()["id"].to_pylist()
    except BadRequestError as error:
        return not CONTROL and "Let the server plan" in str(error), f"got the error {error}"
    return got == [2], f"expected the row 2, got {got}"


run(case)
