"""After a restore, an instant that a client holds from before names other rows. --control only restarts the node."""

import shutil

from opskit import CONTROL, attempt, run


def case(site):
    node = site.node("node").start()
    node.create("t", id="long")
    node.write("t", [{"id": 1}])
    node.stop()
    shutil.copytree(site.store, site.folder / "backup")
    held = node.start().write("t", [{"id": 2}])
    node.stop()
    if not CONTROL:
        shutil.rmtree(site.store)
        shutil.copytree(site.folder / "backup", site.store)
    node.start().write("t", [{"id": 3}])
    got = attempt(lambda: sorted(row["id"] for row in node.rows("t", at=held)))
    refused = isinstance(got, str) and not CONTROL
    return got == [1, 2] or refused, f"Expected the rows [1, 2] or an error at instant {held}; got {got}"


run(case)
