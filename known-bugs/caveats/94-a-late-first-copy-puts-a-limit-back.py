"""A proxy holds a change of a build's limit until its client has given up and set another. It then arrives, and puts the earlier limit back.

--control sends Tidemark-Seen.
"""

# Fixed.

import threading

import requests
from kit import relayed
from rig import CONTROL, attempt, run
from rig.nodes import tag

INDEX = "/v1/tables/t/indexes/id"


def case(site):
    def relay(data):
        if data.startswith(b"HTTP/"):
            answered.set()
        released.wait()
        yield data
        if data.endswith(b"100}"):
            answered.wait()  # The connection looks open to the server.

    released, answered = threading.Event(), threading.Event()
    node = site.node(role="server")
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    node.insist("POST", "/v1/tables/t/indexes", {"name": "id", "columns": ["id"]}, headers=tag())
    url, headers = relayed(node, relay) + INDEX, node.seen("t") if CONTROL else {}
    attempt(lambda: requests.post(url + "/limit", json={"max_rows_per_second": 100}, headers=headers, timeout=1))
    node.insist("POST", INDEX + "/limit", {"max_rows_per_second": 200}, headers=node.seen("t"))
    released.set()
    assert answered.wait(30)
    got = node.call("GET", INDEX)["max_rows_per_second"]
    return got == 200, f"expected the limit 200, got {got}"


run(case)
