"""After equality deletes that hit over 128 files of a followed table, a covered lookup reads data files.

The script moves them away to show that. --control hits 100 files.
"""

from lakekit import Lake, follow
from rig import CONTROL, attempt, run
from rig.nodes import wait_for

FILES, ROWS = 100 if CONTROL else 140, 8000


def case(site):
    node = site.node()
    lake = Lake(node)
    lake.create(columns={"id": "long", "postcode": "string", "status": "string"}, key=["id"])
    lake.write(files=[{"from": n * ROWS, "to": (n + 1) * ROWS, "row": {"id": "#", "postcode": "P#", "status": "new"}} for n in range(FILES)])
    follow(node)
    node.index("t", "postcode", "postcode", include=["status"])
    wait_for("the key's index", lambda: node.call("GET", "/v1/tables/t/indexes/tidemark_key")["state"] == "ready")
    lake.write(deletes=[{"id": n * ROWS} for n in range(FILES)], by=["id"])
    node.insist("GET", "/v1/tables/t/rows?limit=1")
    node.stop()
    (site.lake / "db/t/data").rename(site.folder / "away")
    got = attempt(lambda: site.node(role="server").lookup("t", "postcode", columns=["status"], **{"in": [f"P{ROWS}", f"P{ROWS + 1}"]}))
    return got == [{"status": "new"}], f"expected one row with no read of a data file, got {got}"


run(case)
