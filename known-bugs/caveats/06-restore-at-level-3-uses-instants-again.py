"""On a cluster that is held at feature level 3, a restore by the runbook gives an instant that a client holds to other rows.

Release 0.5.0 writes the backup at that level, and this release is held at its least. --control holds no level.
"""
# Fixed.

import shutil

from kit import ids, write
from rig import CONTROL, attempt, run
from rig.nodes import LAUNCHER


def case(site):
    node = site.node(*([] if CONTROL else ["--feature-level=3"]), release=None if CONTROL else "ef6a044d")
    node.create("t", {"id": "long"})
    write(node, "t", {"id": [1]})
    node.stop()
    shutil.copytree(site.store, site.folder / "backup")
    node.command = [LAUNCHER, *(str(word).replace("--feature-level=3", "--feature-level=5") for word in node.command[1:])]
    held = write(node.start(), "t", {"id": [2, 3]})
    node.stop()
    shutil.rmtree(site.store)
    shutil.copytree(site.folder / "backup", site.store)
    try:
        node.start()
    except (RuntimeError, TimeoutError) as refusal:
        return not CONTROL, f"the node does not serve the restored store: {refusal}"
    attempt(lambda: write(node, "t", {"id": [8, 9]}))
    got = attempt(lambda: ids(node, at=held))
    return got == [1, 2, 3] or isinstance(got, str), f"expected [1, 2, 3] or an error at instant {held}, got {got}"


run(case)
