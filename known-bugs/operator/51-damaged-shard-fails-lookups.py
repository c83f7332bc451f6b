"""A lookup in a damaged shard of a large run fails until that is rebuilt, though the data files are sound. --control damages nothing.

The node that is asked has no worker, so no rebuild can come first. A low task_rows makes the run count as large.
"""

import pyarrow as pa
from opskit import CONTROL, attempt, run


def case(site):
    node = site.node("node", options=["--set=task_rows=64"]).start()
    node.create("t", id="long")
    node.commit("t", files=[site.put("a.parquet", pa.table({"id": range(1000)})).as_uri()], **{"import": True})
    node.index("t", "by_id", "id")
    node.stop()
    runs = list(site.store.rglob("[!.]*.run"))
    assert runs, sorted(path.name for path in site.store.rglob("work/*"))
    for file in [] if CONTROL else runs:
        file.write_bytes(bytes(file.stat().st_size))
    server = site.node("server", role="server", options=node.options).start()
    got = attempt(lambda: server.lookup("t", "by_id", equals=7))
    return got == [{"id": 7}], f"Expected the row 7; got {got}"


run(case)
