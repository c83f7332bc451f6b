"""The store is full, and a followed table's source commits. A fresh read waits 10 s, and its error blames the catalog.

A proxy makes MinIO refuse each put, and gives that refusal the status 507. --control leaves the store as it is.
"""
# Fixed.

import re
import time

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from rig import CONTROL, attempt, run
from rig.s3 import Minio


def case(site):
    def relay(data):
        if full and data.startswith(b"PUT "):
            data = re.sub(rb"Signature=[0-9a-f]{8}", b"Signature=00000000", data, count=1)
        yield re.sub(rb"^HTTP/1.1 403", b"HTTP/1.1 507", data) if full else data

    def count():
        return node.insist("POST", "/v1/tables/t/indexes/id/lookup", {"unbounded": True, "count": True})["count"]

    (site.folder / "lake.properties").write_text(f"type=jdbc\nuri=jdbc:sqlite:{site.folder}/catalog.db\nwarehouse={site.lake}\n")
    catalog, rows, full = SqlCatalog("lake", uri=f"sqlite:///{site.folder}/catalog.db", warehouse=site.lake.as_uri()), pa.table({"id": [1]}), False
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", rows.schema)
    table.append(rows)
    node = site.node(s3=Minio(site).through(relay))
    node.insist("POST", "/v1/follows", {"table": "t", "catalog": "lake", "source": "db.t"})
    node.index("t", "id", "id")
    full = not CONTROL
    assert count() == 1
    table.append(rows)
    start = time.monotonic()
    said = attempt(lambda: node.call("POST", "/v1/tables/t/indexes/id/lookup", {"unbounded": True, "count": True}))
    seconds, full = time.monotonic() - start, False
    return (CONTROL or "store is full" in str(said)) and count() == 2, f"expected 2 or the cause, and got after {seconds:.1f} s: {said}"


run(case)
