"""A client that half-closes its connections gets 503 for ever when it mends a rejected commit of parts and tries its id again.

--control keeps the connections open.
"""

import json
import socket
import time

from rig import CONTROL, run


def case(site):
    def commit(part):
        body = json.dumps({"request_id": "load", "parts": [part]})
        with socket.create_connection(("127.0.0.1", int(node.url.rsplit(":", 1)[1])), 30) as link:
            link.sendall(f"POST /v1/tables/t/commits HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            if not CONTROL:
                link.shutdown(socket.SHUT_WR)
            time.sleep(0.3)
            return int(link.makefile().readline().split()[1])

    node = site.node()
    node.create("t", {"id": "long"})
    node.create("other", {"id": "long"})
    first = commit(node.part("other", {"id": [1]}))
    assert first == 400, first
    part = node.part("t", {"id": [1]})
    got = [commit(part) for _ in range(10)]
    return 200 in got, f"expected status 200 within ten tries, got {got}"


run(case)
