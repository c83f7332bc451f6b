"""A node with an empty --dir starts while its folder store is unmounted, and acknowledges rows into the mount point.

An empty folder in the store's place stands for the mount point. --control leaves the store mounted.
"""

from opskit import CONTROL, attempt, run


def case(site):
    old = site.node("old").start()
    old.create("earlier", id="long")
    old.stop()
    disk = site.folder / "disk"
    if not CONTROL:
        site.store.rename(disk)
        site.store.mkdir()
    try:
        new = site.node("new").start()
    except (RuntimeError, TimeoutError) as refusal:
        if CONTROL:
            raise
        return True, f"The node did not start: {refusal}"
    new.create("t", id="long")
    new.write("t", [{"id": 1}])
    new.stop()
    if not CONTROL:
        site.store.rename(site.folder / "hidden-by-the-mount")
        disk.rename(site.store)
    old.start()
    got = attempt(lambda: old.rows("t"))
    return got == [{"id": 1}], f"Expected the acknowledged row once the store is mounted; got {got}"


run(case)
