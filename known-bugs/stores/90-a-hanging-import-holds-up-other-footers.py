"""An import's bucket stops answering while a large footer is read, and another table's import from a folder waits for it.

With --control that other file has a small footer.
"""

import re
import threading

from rig import CONTROL, Node, attempt, run
from rig.s3 import Minio


def case(site):
    def relay(data):
        asked = re.search(rb"(?i)range: bytes=(\d+)-(\d+)", data) if data.startswith(b"GET") else None
        if asked and int(asked[2]) - int(asked[1]) > 2 << 20:
            hanging.set()
            threading.Event().wait()
        yield data

    minio, hanging = Minio(site), threading.Event()
    minio.client.upload_file(site.put("large.parquet", {"id": range(50_000)}, row_group_size=1), "bucket", "lake/large.parquet")
    other = site.put("other.parquet", {"id": range(1000)}, row_group_size=1000 if CONTROL else 1)
    site.node(role="server").stop()
    node = Node(site, [f"--store={site.store}", "--allow=s3://bucket/lake"], {"TIDEMARK_JAVA_OPTS": "-Xmx512m", **minio.through(relay)}).start()
    for table in "t", "u":
        node.create(table, {"id": "long"})
    threading.Thread(target=attempt, args=[lambda: node.commit("t", files=["s3://bucket/lake/large.parquet"], **{"import": True})], daemon=True).start()
    assert hanging.wait(30)
    got = node.status("POST", "/v1/tables/u/commits", {"request_id": "1", "files": [other.as_uri()], "import": True}, timeout=10)
    return got == 200, f"expected the other import to commit within 10 s, got {got}"


run(case)
