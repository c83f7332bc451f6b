"""Below level 5, a repeated import passes over a file that was rewritten after its compaction and before cleanup forgot it.

--control rewrites it after the cleanup.
"""

import time

from rig import CONTROL, attempt, run


def case(site):
    node = site.node("--feature-level=4")
    site.put("t/day=1/a.parquet", {"id": [1, 2]})
    site.put("t/day=2/a.parquet", {"id": [3, 4]})
    node.cli("import", "t", site.lake / "t", "--key", "id")
    node.write("t", {"id": [1, 3]}, "deletes")
    node.insist("POST", "/v1/tables/t/compact", {"purge": True})
    steps = [lambda: site.put("t/day=2/a.parquet", {"id": [4, 5, 6]}), lambda: node.insist("POST", "/v1/tables/t/clean", {"retain_seconds": 0})]
    for step in reversed(steps) if CONTROL else steps:
        time.sleep(1.5)
        step()
    said = " ".join(attempt(lambda: node.cli("import", "t", site.lake / "t")).split())
    got = sorted(row["id"] for row in node.rows("t"))
    return 5 in got or "a.parquet" in said, f"expected the row 5, or to be told of the changed file, got {got} after: {said}"


run(case)
