"""A client that half-closes after its request (as `nc -N` and socat do) commits parts on one healthy server. Once any commit with that id, or with
an id of the same bucket, has been rejected, it gets 503 at every try. --control leaves the rejected commits out."""

import json
import socket

from case import *


def half(node, id, part):
    body = json.dumps({"request_id": id, "parts": [part]}).encode()
    with socket.create_connection(("127.0.0.1", node.port), 30) as s:
        s.sendall(b"POST /v1/tables/t/commits HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        s.shutdown(socket.SHUT_WR)
        reply = s.makefile("rb").read()
    return int(reply[9:12]), reply.split(b"\r\n\r\n", 1)[1].decode()


def main(cluster):
    node, bad = cluster.servers[0], False
    must(node, "POST", "/v1/tables", {"name": "t", "columns": COLUMNS})
    write(node, 0)
    assert half(node, "plain", upload(node, 1))[0] == 200
    # "Aa" and "BB" have one hash code, so they share a bucket.
    for rejected, id in [("job-1", "job-1"), ("job-Aa", "job-BB")]:
        if not CONTROL:
            status = call(node.port, "POST", "/v1/tables/t/commits", {"request_id": rejected, "files": [cluster.lake + "/typo.parquet"]})[0]
            assert status == 400, status
        part, replies = upload(node, 2), []
        while len(replies) < 10 and (not replies or replies[-1][0] != 200):
            replies.append(half(node, id, part))
            time.sleep(0.5)
        print(id, [status for status, _ in replies], replies[-1][1])
        bad |= replies[-1][0] != 200
    return bad


run(main, servers=1, workers=0)
