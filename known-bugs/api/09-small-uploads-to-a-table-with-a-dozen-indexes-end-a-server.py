"""200 uploads at once, of 190 KB of CSV each, run a server of 1 GiB out of memory if the table has twelve indexes.

Each upload takes a buffer of 448 KiB for every index as soon as it begins, and claims none of that. Here the bodies take two seconds
to arrive, so the uploads overlap. The promise is that 256 uploads at once are allowed, and together they get a quarter of the heap.
--control has two indexes.
"""

import socket
import time
from collections import Counter

from kit import ran_out, start
from rig import CONTROL, run

COLUMNS = {f"c{i}": "long" for i in range(12)}
BODY = (",".join(COLUMNS) + "\n" + ("1," * 11 + "1\n") * 8000).encode()
HEAD = f"POST /v1/tables/t/parts HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: text/csv\r\nContent-Length: {len(BODY)}\r\n\r\n".encode()


def upload(port):
    clients = [socket.create_connection(("127.0.0.1", port), timeout=60) for _ in range(200)]
    for client in clients:
        client.sendall(HEAD + BODY[:-20_000])
    time.sleep(2)
    for client in clients:
        client.sendall(BODY[-20_000:])
    return dict(Counter(client.recv(12).decode() for client in clients))


def case(site):
    server = start(site, role="server", heap_mib=1024)
    start(site, role="worker")
    server.create("t", COLUMNS)
    for column in list(COLUMNS)[:2 if CONTROL else None]:
        server.index("t", column, column)
    try:
        got = upload(int(server.url.rsplit(":", 1)[1]))
    except OSError as error:
        got = repr(error)
    died = ran_out(server)
    return not died, f"expected parts or 503 from a server that lives, got {got} (out of memory: {died})"


run(case)
