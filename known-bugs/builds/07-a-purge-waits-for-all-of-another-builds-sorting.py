"""Two builds run on one table, and a row is erased soon after they began. The control has one build."""

import os
import random
import time
import uuid

from kit import describe, plan
from rig import CONTROL, run
from rig.nodes import wait_for

FILES, ROWS = 120, 20_000


def case(site):
    node = site.node(f"--set=task_rows={ROWS}", role="server")
    node.create("t", {"id": "long", "name": "string"})
    names = [f"Recipient number {random.getrandbits(40)} of the depot" for _ in range(200)]
    model = site.put("model.parquet", {"id": [1] * ROWS, "name": random.choices(names, k=ROWS)})
    files = [site.put("000.parquet", {"id": range(2, 1002), "name": random.choices(names, k=1000)})]
    for number in range(1, FILES):
        os.link(model, file := site.lake / f"{number:03}.parquet")
        files.append(file)
    node.commit("t", files=[file.as_uri() for file in files], **{"import": True})
    site.node(role="worker", heap_mib=768)
    node.insist("POST", "/v1/tables/t/deletes", {"request_id": uuid.uuid4().hex, "column": "id", "equals": 2})
    node.insist("POST", "/v1/tables/t/compact", {"purge": True})
    definitions = [{"name": "a", "columns": ["trigrams(name)"]}, {"name": "b", "columns": ["trigrams(upper(name))"]}]
    plan(node, *definitions[:1 if CONTROL else 2])
    def progress():
        return max(index["rows_done"] / index["rows_total"] for index in node.insist("GET", "/v1/tables/t/indexes")["indexes"])
    wait_for("the first pieces", lambda: describe(node, "a")["rows_done"] > 5 * ROWS)
    before, began = progress(), time.monotonic()
    assert before < 0.4
    node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=node.seen("t"), timeout=300)
    after = progress()
    return after < 0.8, f"the purge took {time.monotonic() - began:.0f} s, in which the sorting went from {before:.0%} to {after:.0%}"


run(case)
