"""S3 sends 200 for CompleteMultipartUpload before it does the work, and may then fail and leave the body empty.

A proxy answers one completion in that way, while the table is compacted. With --control the same failure comes as a 200
with an <Error> body.
"""

# Fixed.

import os
import re
import threading

from rig import CONTROL, attempt, run
from rig.s3 import Minio

ERROR = b"<Error><Code>InternalError</Code><Message>Try again</Message></Error>"


def case(site):
    def fail_one_completion(data):
        """The store gets an id that it does not know, and its refusal gives way to the 200."""
        if not begun.is_set() and re.match(rb"POST \S*uploadId=", data):
            begun.set()
            data = data.replace(b"uploadId=", b"uploadId=0", 1)
        elif begun.is_set() and not failed.is_set() and data.startswith(b"HTTP/1.1 403"):
            failed.set()
            body = ERROR if CONTROL else b""
            data = b"HTTP/1.1 200 OK\r\nContent-Type: application/xml\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
        yield data

    minio, begun, failed = Minio(site), threading.Event(), threading.Event()
    node = site.node(s3=minio.through(fail_one_completion), heap_mib=1000)
    node.create("t", {"id": "long", "photo": "binary"}, key=["id"])
    for first in range(0, 240, 6):
        node.write("t", {"id": range(first, first + 6), "photo": [os.urandom(100_000) for _ in range(6)]})
    print("compact:", attempt(lambda: node.call("POST", "/v1/tables/t/compact", {})))
    # It stands for the hour of retention.
    print("clean:", attempt(lambda: node.call("POST", "/v1/tables/t/clean", {"retain_seconds": 0}, headers=node.seen("t"))))
    assert failed.is_set(), "no multipart upload was made"
    node.kill()
    again = site.node(s3=node.environment, heap_mib=1000)
    got = attempt(lambda: len(again.rows("t", columns="id")))
    return got == 240, f"expected 240 rows, got {got}"


run(case)
