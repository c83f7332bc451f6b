"""A gateway before the store answers one server's listings of the log with its own "404 page not found".

That server was the sequencer and was frozen for a while, in which the other took over and trimmed the log.
Its commits must be kept or fail, and its reads be fresh or fail. With --control the gateway's error is a 502.
"""

# Fixed.

import re
import signal
import time
import uuid
from urllib.parse import unquote

from rig import CONTROL, attempt, run
from rig.gateway import forward, serve
from rig.s3 import Minio, variables


def case(site):
    def gateway(request, body):
        if faulty and "list-type" in request.path and "/terms/" in unquote(request.path):
            met.append(True)
            return 502 if CONTROL else 404, {"Content-Type": "text/plain"}, b"404 page not found\n"
        return forward(minio.port, request, body)

    def is_trimmed():
        pages = minio.client.get_paginator("list_objects_v2").paginate(Bucket="bucket", Prefix="tidemark/log/")
        return not any(re.search(r"-slot-[23]\.", each["Key"]) for page in pages for each in page["Contents"])

    minio, faulty, met = Minio(site), [], []
    first = site.node(s3=variables(serve(gateway)))
    first.create("t", {"id": "long"})
    first.write("t", {"id": [0]})
    second = site.node(s3=minio.direct())
    late = second.part("t", {"id": [-1]})
    time.sleep(3)
    assert first.call("GET", "/v1/tables/t")["sequencer"] == first.url

    first.process.send_signal(signal.SIGSTOP)
    acknowledged = [0]
    while not is_trimmed():
        for _ in range(50):
            second.write("t", {"id": [len(acknowledged)]})
            acknowledged.append(len(acknowledged))
        assert len(acknowledged) <= 3000, "the log was not trimmed"
    time.sleep(3)

    faulty.append(True)
    first.process.send_signal(signal.SIGCONT)
    rows = attempt(lambda: len(first.rows("t")))
    stale = isinstance(rows, int) and rows < len(acknowledged)
    if first.status("POST", "/v1/tables/t/commits", {"request_id": uuid.uuid4().hex, "parts": [late]}) == 200:
        acknowledged.append(-1)
    assert met
    faulty.clear()
    time.sleep(5)
    missing = set(acknowledged) - {row["id"] for row in second.insist("GET", "/v1/tables/t/rows")["rows"]}
    return not stale and not missing, f"Expected no stale read and no lost commit, got {int(stale)} stale reads and {len(missing)} lost commits"


run(case)
