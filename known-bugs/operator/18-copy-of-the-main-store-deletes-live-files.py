"""A copy of the main store still names the live cluster's data store, so its cleanup deletes the live cluster's files.

Every node is stopped with SIGTERM before the copy, so the copy names no live server. With --control the cluster has one store.
"""

# Fixed.

from kit import node_on, post, sync
from rig import CONTROL, attempt, run


def case(site):
    layout = [] if CONTROL else [f"--data-store={site.folder / 'data'}"]
    live = site.node(*layout)
    live.create("t", {"id": "long"})
    for n in range(8):
        live.write("t", {"id": [n]})
    live.stop()
    sync(site.store, site.folder / "copy")
    live.start()

    try:
        copy = node_on(site, site.folder / "copy")
    except RuntimeError as refusal:
        print("The copy did not start:", refusal)
    else:
        print("compact on the copy:", attempt(lambda: post(copy, "t", "compact")))
        print("clean on the copy:", attempt(lambda: post(copy, "t", "clean", {"retain_seconds": 0})))
        copy.stop()
    live.stop()
    live.start()
    got = attempt(lambda: sorted(row["id"] for row in live.rows("t")))
    return got == list(range(8)), f"Expected the live table's 8 rows; got {got}"


run(case)
