"""An older PyIceberg handle gives Polars the rows of the newest snapshot that its catalog object has loaded.

On a plain Iceberg table a handle stays at its snapshot. --control loads no second handle.
"""
# Fixed.

from polars.exceptions import SchemaError
from pyiceberg.catalog import load_catalog
from rig import CONTROL, run


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    catalog = load_catalog("tm", type="rest", uri=node.url + "/iceberg")
    handle = catalog.load_table("default.t")
    node.write("t", {"id": [2]})
    if not CONTROL:
        catalog.load_table("default.t")
    try:
        got = sorted(handle.to_polars().collect()["id"])
    except SchemaError as error:
        return not CONTROL and "pass snapshot_id" in str(error), f"got the error {error}"
    return got == [1], f"expected [1], the rows of the handle's snapshot, got {got}"


run(case)
