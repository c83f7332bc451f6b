"""A lookup in a damaged shard of a run of over 10,000 files fails until that is rebuilt, though the files are sound.

The node that is asked has no worker, so no rebuild can come first. A low task_rows makes the run count as large.
--control has 9,000 files.
"""

import os

from rig import CONTROL, attempt, run

SMALL_TASKS, FILES = "--set=task_rows=4096", 9_000 if CONTROL else 11_000


def case(site):
    node = site.node(SMALL_TASKS)
    node.create("t", {"id": "long"})
    usual, links = site.put("usual.parquet", {"id": [1]}), [site.lake / f"{n}.parquet" for n in range(FILES)]
    for link in links:
        os.link(usual, link)
    node.commit("t", files=[file.as_uri() for file in [*links, site.put("rare.parquet", {"id": [7]})]], **{"import": True})
    node.index("t", "id", "id")
    node.stop()
    for file in site.store.rglob("[!.]*.run"):
        file.write_bytes(bytes(file.stat().st_size))
    server = site.node(SMALL_TASKS, role="server")
    got = attempt(lambda: server.lookup("t", "id", equals=7))
    return got == [{"id": 7}], f"expected the row 7, got {got}"


run(case)
