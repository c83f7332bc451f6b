"""The store is slow to take one name of a slot, but has taken the other. A read that cannot ask the sequencer may show the commit.
A later read on another server lists the log, and that server is paused before the store gets its further questions.
Meanwhile the slot lands, writers go on, and the log is trimmed. The paused server must not take an absence for the log's end, and
answer with the row from before a commit that was shown before its read began. --control: nothing is written during the pause."""

# Fixed.

import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

from rig import CONTROL, attempt, run
from rig.gateway import forward, serve
from rig.log import SLOT
from rig.s3 import Minio, variables


def case(site):
    def read(node):
        reply = node.call("POST", "/v1/tables/t/indexes/id/lookup", {"equals": 1}, timeout=60)
        return reply["instant"], [row["value"] for row in reply["rows"]]

    def slow_slot(request, body):
        name = re.search(SLOT + "([ab])", request.path) if armed.is_set() and request.command == "PUT" else None
        if name and name[1] == "a":
            slot_may_land.wait(30)
        reply = forward(minio.port, request, body)
        if name and name[1] == "b":
            copied.set()
        return reply

    def stalled(request, body):
        is_listing = "list-type" in request.path and "/terms/" in unquote(request.path)
        if armed.is_set() and "/terms/" in unquote(request.path):
            if is_listing and reading.is_set() and first_listing.acquire(blocking=False):
                reply = forward(minio.port, request, body)
                listed.set()
                return reply
            thawed.wait(60)
        return forward(minio.port, request, body)

    armed, copied, slot_may_land, reading, listed, thawed = (threading.Event() for _ in range(6))
    minio, first_listing = Minio(site), threading.Lock()
    first = site.node(s3=variables(serve(slow_slot)))
    first.create("t", {"id": "long", "value": "string"}, key=["id"])
    first.index("t", "id", "id")
    first.write("t", {"id": [1], "value": ["old"]})
    shower, second = (site.node(role="server", s3=s3) for s3 in (minio.direct(), variables(serve(stalled))))
    parts = [first.part("t", {"id": [n], "value": ["new"]}) for n in range(1, 71)]
    for _ in range(16):
        assert read(shower)[1] == read(second)[1] == ["old"]
        time.sleep(0.5)
    assert first.call("GET", "/v1/tables/t")["sequencer"] == first.url

    with ThreadPoolExecutor(2) as pool:
        armed.set()
        commit = pool.submit(first.commit, "t", parts=parts[:1])
        assert copied.wait(5), "the slot got no copy"
        first.process.send_signal(signal.SIGSTOP)
        shown = read(shower)
        reading.set()
        later = pool.submit(attempt, lambda: read(second))
        if listed.wait(1):
            time.sleep(0.05)
        second.process.send_signal(signal.SIGSTOP)
        first.process.send_signal(signal.SIGCONT)
        slot_may_land.set()
        commit.result()
        if not CONTROL:
            for part in parts[1:]:
                first.commit("t", parts=[part])
            first.insist("POST", "/v1/tables/t/clean", {})
        time.sleep(3)
        thawed.set()
        second.process.send_signal(signal.SIGCONT)
        got = later.result()
    right = "503" in got if isinstance(got, str) else got[0] >= shown[0]
    return right, f"expected at least (instant, value) {shown}, which an earlier read had shown, got {got}"


run(case)
