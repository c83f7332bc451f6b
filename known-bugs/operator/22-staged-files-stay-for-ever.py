#!/usr/bin/env python3
"""The files of a CREATE TABLE AS that never commits stay in the store for ever, and no command names them.

The node is started again with its clock 40 days on (needs faketime). With --control the creation commits with no rows, so the
same uncommitted files belong to a table.
"""
import glob
import os
import time
import warnings

import pyarrow as pa
from opskit import CONTROL, run
from pyiceberg.catalog import load_catalog


def case(site):
    warnings.simplefilter("ignore")
    node = site.node("node", heap=512, options=["--set=clean_millis=1000"]).start()
    catalog = load_catalog("t", type="rest", uri=node.url + "/iceberg")
    rows = pa.table({"email": ["ZZSECRET@example.com"]})
    job = catalog.create_table("default.copy", rows.schema).transaction() if CONTROL else catalog.create_table_transaction("default.copy", rows.schema)
    job.append(rows)  # The job dies before commit_transaction().
    if not CONTROL:
        catalog.create_table("default.copy", rows.schema).append(pa.table({"email": ["other"]}))  # Its second run succeeds.

    def left():
        return [str(f.relative_to(site.store)) for f in (site.store / "incoming").rglob("*.parquet") if b"ZZSECRET" in f.read_bytes()]

    assert left()
    node.stop()
    os.environ.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="+40d",
                      FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    node.start()
    del os.environ["LD_PRELOAD"]
    time.sleep(5)
    node.post("copy", "compact", {"purge": True})
    node.post("copy", "clean", {"purge": True, "retain_seconds": 0})
    said = [holder["reason"] for holder in node.get("copy", "unerased")["left"]]
    return not left() or bool(said), f"After 40 days the store has {left()}, and `unerased` names {said}"


run(case)
