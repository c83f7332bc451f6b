"""A lookup in a damaged shard of a large run fails until that is rebuilt, though the data files are sound. --control damages nothing.

The node that is asked has no worker, so no rebuild can come first. A low task_rows makes the run count as large.
"""

from rig import CONTROL, attempt, run

SMALL_TASKS = "--set=task_rows=64"


def case(site):
    node = site.node(SMALL_TASKS)
    node.create("t", {"id": "long"})
    node.import_file("t", site.put("a.parquet", {"id": range(1000)}))
    node.index("t", "by_id", "id")
    node.stop()
    runs = list(site.store.rglob("[!.]*.run"))
    assert runs, sorted(path.name for path in site.store.rglob("work/*"))
    for file in [] if CONTROL else runs:
        file.write_bytes(bytes(file.stat().st_size))
    server = site.node(SMALL_TASKS, role="server")
    got = attempt(lambda: server.lookup("t", "by_id", equals=7))
    return got == [{"id": 7}], f"expected the row 7, got {got}"


run(case)
