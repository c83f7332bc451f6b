"""Below level 5, a repeated import passes over a rewritten file in silence, if a purge has since written its list anew.

A purge does that once another file of the list is deleted. --control leaves that file in place.
"""

import time

from rig import CONTROL, attempt, run


def case(site):
    def purge():
        node.insist("POST", "/v1/tables/t/compact", {"purge": True})
        return node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=node.seen("t"))

    node = site.node("--feature-level=4")
    other = site.put("t/day=1/a.parquet", {"id": [1, 2]})
    site.put("t/day=2/a.parquet", {"id": [3, 4]})
    node.cli("import", "t", site.lake / "t", "--key", "id")
    node.write("t", {"id": [1, 3]}, "deletes")
    purge()
    time.sleep(1.5)
    site.put("t/day=2/a.parquet", {"id": [4, 5, 6]})
    time.sleep(1.5)
    if not CONTROL:
        other.unlink()  # As the purge asks.
    purge()
    said = " ".join(attempt(lambda: node.cli("import", "t", site.lake / "t")).split())
    got = sorted(row["id"] for row in node.rows("t"))
    return 5 in got or "a.parquet" in said, f"expected the row 5, or to be told of the changed file, got {got} after: {said}"


run(case)
