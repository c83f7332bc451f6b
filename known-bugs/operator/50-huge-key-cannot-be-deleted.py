"""An imported key of over 16 MiB cannot be deleted. --control has a key of 1 MiB."""

import pyarrow as pa
from opskit import CONTROL, attempt, run


def case(site):
    key = "k" * ((1 if CONTROL else 17) << 20)
    node = site.node("node", heap=3072).start()
    node.create("t", key="id", id="string", n="long")
    node.commit("t", files=[site.put("a.parquet", pa.table({"id": ["short", key], "n": [1, 2]})).as_uri()], **{"import": True})
    deleted = attempt(lambda: node.write("t", [{"id": key}], "deletes"))
    left = len(node.rows("t", columns="n"))
    return left == 1, f"Expected 1 row after the delete; got {left}, and from the delete {deleted}"


run(case)
