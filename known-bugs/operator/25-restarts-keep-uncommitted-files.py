#!/usr/bin/env python3
"""An Iceberg client's uncommitted file is never deleted while the table's sequencer changes more often than `request_seconds`.

That is a day by default, and 15 s here. With --control the node runs on.
"""
import time
import warnings

import pyarrow as pa
from opskit import CONTROL, run
from pyiceberg.catalog import load_catalog


def case(site):
    warnings.simplefilter("ignore")
    node = site.node("node", heap=512, options=["--set=clean_millis=1000"]).start()
    node.create("t", periods={"request_seconds": 15}, email="string")
    table = load_catalog("t", type="rest", uri=node.url + "/iceberg").load_table("default.t")
    table.transaction().append(pa.table({"email": ["ZZSECRET"]}, schema=table.schema().as_arrow()))  # The job dies here.
    began = time.time()

    def left():
        return [f.name for f in (site.store / "incoming").rglob("*.parquet")]

    assert left()
    while left() and time.time() - began < 65:
        for _ in range(8):
            node.write("t", [{"email": "other"}])
            time.sleep(1)
        node.post("t", "clean", {"purge": True})
        if not CONTROL:
            node.stop()
            node.start()
    return not left(), f"Expected the file to go after 15 s; after {time.time() - began:.0f} s the store has {left()}"


run(case)
