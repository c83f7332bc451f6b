"""A PyIceberg handle of a table that was made again reads the new one under the old columns. --control keeps the table."""

from opskit import CONTROL, run
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import NoSuchTableError, RESTError


def case(site):
    node = site.node("node").start()
    node.create("t", id="long", price="long")
    rows = [{"id": 1, "price": 10}]
    node.write("t", rows)
    catalog = load_catalog("tidemark", type="rest", uri=node.url + "/iceberg")
    handle = catalog.load_table("default.t")
    if not CONTROL:
        node.call("DELETE", "/v1/tables/t")
        node.create("t", id="long", weight="long")
        node.write("t", [{"id": 2, "weight": 77}])
    try:
        got = handle.scan().to_arrow().to_pylist()
    except (NoSuchTableError, RESTError, FileNotFoundError) as error:
        return not CONTROL, f"The old handle was refused: {error}"
    return got == rows, f"Expected {rows} or an error; got {got}"


run(case)
