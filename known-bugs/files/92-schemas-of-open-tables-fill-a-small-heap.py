"""A server of 256 MiB takes wide tables, which readers keep open, until their schemas have filled its heap.

With --control they have 20 columns.
"""

# Fixed.

import threading
import time

from rig import CONTROL, attempt, run
from rig.nodes import tag

COLUMNS = [{"name": f"c{n}", "type": "long"} for n in range(20 if CONTROL else 20_000)]


def case(site):
    def keep_open(table):
        while True:
            server.status("GET", f"/v1/tables/{table}/rows?columns=c0")
            time.sleep(2)

    server, tables = site.node(role="server", heap_mib=256), []
    while len(tables) < 200 and "OutOfMemoryError" not in server.log.read_text():
        tables.append(f"t{len(tables)}")
        attempt(lambda: server.call("POST", "/v1/tables", {"name": tables[-1], "columns": COLUMNS}, headers=tag(), timeout=20))
        threading.Thread(target=keep_open, args=tables[-1:], daemon=True).start()
    ran_out = "OutOfMemoryError" in server.log.read_text()
    return not ran_out, f"expected each table to be made or refused, and after {len(tables)} the server {'ran out of' if ran_out else 'had'} memory"


run(case)
