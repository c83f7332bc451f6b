"""The store goes back to a snapshot from just before its server was killed, and the table is `damaged` until `tidemark restored`.

Hard links stand for the snapshot. --control stops the server in order.
"""

import os
import shutil
import signal
import time

from rig import CONTROL, attempt, run


def case(site):
    node = site.node(role="server")
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    node.process.send_signal(signal.SIGSTOP)
    shutil.copytree(site.store, site.folder / "snapshot", copy_function=os.link)
    node.process.send_signal(signal.SIGCONT)
    node.write("t", {"id": [2]})
    time.sleep(2)
    node.stop() if CONTROL else node.kill()
    shutil.rmtree(site.store)
    (site.folder / "snapshot").rename(site.store)
    got = attempt(lambda: node.start().insist("GET", "/v1/tables/t/rows")["rows"])
    return got == [{"id": 1}], f"expected the snapshot's row, got {got}"


run(case)
