"""A file's deletion vector is read whole, so a scan of a file with 32 million deleted rows ends a server of 64 MiB.

--control deletes one row.
"""

import numpy as np
import pyarrow as pa
from opskit import CONTROL, attempt, run

ROWS = 32_000_000


def case(site):
    node = site.node("node", heap=2048).start()
    node.create("t", key="id", id="long")
    ids = np.zeros(ROWS, np.int64)
    ids[0] = 1
    node.commit("t", files=[site.put("a.parquet", pa.table({"id": ids})).as_uri()], **{"import": True})
    node.index("t", "id", "id")
    node.write("t", [{"id": 1 if CONTROL else 0}], "deletes")
    deleted = node.get("t")["instant"]
    node.post("t", "compact", timeout=500)
    node.stop()
    small = site.node("small", role="server", heap=64).start()
    got = attempt(lambda: len(small.rows("t", at=deleted, limit=5000)))
    return got == (5000 if CONTROL else 1), f"Expected the live rows; got {got}, and in the log {small.log.read_text()[-100:]!r}"


run(case)
