"""The store goes back to a snapshot of its disk, and a server with a new --dir gives a lost commit's instant to another.

Hard links stand for the snapshot, since both keep each file's inode and birth time.
--control runs `tidemark restored`.
"""

# Fixed.

import os
import shutil
import subprocess

from rig import CONTROL, attempt, run
from rig.nodes import LAUNCHER


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    node.stop()
    shutil.copytree(site.store, site.folder / "snapshot", copy_function=os.link)
    node.start().write("t", {"id": [2]})
    held = node.call("GET", "/v1/tables/t")["instant"]
    node.stop()
    shutil.rmtree(site.store)
    (site.folder / "snapshot").rename(site.store)
    if CONTROL:
        subprocess.run([LAUNCHER, "restored", site.store], check=True, capture_output=True)
    node = site.node()
    for row in range(3, 9):
        node.write("t", {"id": [row]})
    got = attempt(lambda: sorted(row["id"] for row in node.rows("t", at=held)))
    return got == [1, 2] or "expired" in got, f"expected [1, 2] or `expired` at instant {held}, got {got}"


run(case)
