"""The owner of a small imported file writes it again with two rows swapped, and `repair` refuses it. --control keeps their order."""

import pyarrow as pa
from opskit import CONTROL, Failed, run

PLAIN = {"compression": "none", "use_dictionary": False}


def case(site):
    node = site.node("node").start()
    node.create("t", key="id", id="long")
    ids = list(range(40_000))
    node.commit("t", files=[site.put("a.parquet", pa.table({"id": ids}), **PLAIN).as_uri()])
    if not CONTROL:
        ids[10], ids[11] = ids[11], ids[10]
    site.put("a.parquet", pa.table({"id": ids}), **PLAIN)
    try:
        node.post("t", "repair")
    except Failed as refusal:
        assert "not those that were committed" in str(refusal), refusal
        return False, f"Expected the file to be indexed afresh; got {refusal}"
    return sorted(row["id"] for row in node.rows("t")) == sorted(ids), "Expected every row after the repair"


run(case)
