"""In a versioned bucket, S3 must step over the delete markers of trimmed slots to list them, which can take minutes. A proxy holds
each listing of the log that goes past its newest names for 25 s. After a restart the table then cannot be read at all.

--control holds nothing.
"""

# Fixed.

import re
import time
from urllib.parse import unquote

from rig import CONTROL, attempt, run
from rig.s3 import Minio

NEWEST_NAMES = 12


def case(site):
    def relay(data):
        line = unquote(data.partition(b"\r\n")[0].decode(errors="replace"))
        if slow and line.startswith("GET ") and "list-type" in line and re.search("/(terms|slots)/", line):
            limit = re.search(r"max-keys=(\d+)", line)
            if "/slots/" in line or "start-after" in line or not limit or int(limit[1]) > NEWEST_NAMES:
                time.sleep(25)
        yield data

    slow = []
    node = site.node(s3=Minio(site).through(relay))
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    node.stop()
    if not CONTROL:
        slow.append(True)
    node.start()
    start, got = time.monotonic(), None
    while got != [{"id": 1}] and time.monotonic() - start < 100:
        got = attempt(lambda: node.rows("t"))
        time.sleep(0.5)
    return got == [{"id": 1}], f"after {time.monotonic() - start:.0f} s a scan gave {got}"


run(case)
