"""The store goes back to a snapshot of its disk that was taken while the node ran.

The node keeps its --dir, so by the runbook it notices. It should give `expired` for the lost instant and time, with no step to
remember. Hard links stand for the snapshot, as in SetbackTest.
--control stops the node for the snapshot.
"""

import subprocess
import time

from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    time.sleep(3)
    if CONTROL:
        node.stop()
    subprocess.run(["cp", "-al", site.store, site.folder / "snapshot"], check=True)
    if CONTROL:
        node.start()
    node.write("t", {"id": [2]})
    lost = node.call("GET", "/v1/tables/t")["instant"]
    node.stop()
    site.store.rename(site.folder / "discarded")
    (site.folder / "snapshot").rename(site.store)
    node.start()
    wrote = [attempt(lambda: node.write("t", {"id": [number]})) for number in (3, 4, 5)]
    got = attempt(lambda: node.rows("t", at=lost))
    return "expired" in str(got) and not any(wrote), f"expected a working table and `expired`, got {wrote[0] or 'writes'} and {got}"


run(case)
