"""A MinIO that can be cut off, and reads that allow a lag meanwhile."""

import threading
import time

from rig import attempt
from rig.s3 import Minio


class Store:
    def __init__(self, site):
        self.away, self.rested = threading.Event(), set()
        self.variables = Minio(site).through(self.relay)

    def relay(self, data):
        if self.away.is_set():
            raise ConnectionResetError
        if data.startswith(b"PUT ") and b"-seal-" in (path := data.split()[1]):
            self.rested.add(path.partition(b"/terms/")[0])
        yield data


def read_during_outage(store, server, table, at_its_start=lambda: None):
    """Looks the id 1 up at one instant, for 3 s with the store and for 12 s without. Gives a case's result."""
    def answers(seconds):
        start = time.monotonic()
        while (passed := time.monotonic() - start) < seconds:
            yield round(passed, 1), attempt(lambda: server.lookup(table, "id", seen, equals=1, at=instant, max_lag_ms=60_000))
            time.sleep(0.25)

    instant, seen = server.call("GET", f"/v1/tables/{table}")["instant"], server.seen(table)
    assert all(rows == [{"id": 1}] for _, rows in answers(3))
    store.away.set()
    at_its_start()
    failed = [answer for answer in answers(12) if answer[1] != [{"id": 1}]]
    return not failed, f"expected the cached row throughout the outage, got {len(failed)} failures {str(failed[:1])[:150]}"
