"""A repeated import passes over a rewritten file in silence, if it kept its old time and cleanup forgot it below feature level 5.

--control runs at level 5, where the import names the file.
"""

import os

from rig import CONTROL, attempt, run


def case(site):
    node = site.node(f"--feature-level={5 if CONTROL else 4}")
    written = site.put("t/monday.parquet", {"id": [1, 2]}).stat().st_mtime
    node.cli("import", "t", site.lake / "t", "--key", "id")
    node.write("t", {"id": [1]}, "deletes")
    node.insist("POST", "/v1/tables/t/compact", {"purge": True})
    node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0})
    os.utime(site.put("t/monday.parquet", {"id": [3, 4, 5]}), (written, written))
    outcome = " ".join(attempt(lambda: node.cli("import", "t", site.lake / "t")).split())
    got = sorted(row["id"] for row in node.rows("t"))
    return 3 in got or "monday.parquet" in outcome, f"expected the row 3, or to be told of the changed file, got {got} after: {outcome}"


run(case)
