"""All of Tidemark's copies of a followed file's deletion vector are lost. After `repair`, a snapshot that the source still serves is expired.

--control loses nothing.
"""

from lakekit import Lake, follow
from rig import CONTROL, attempt, run
from rig.nodes import wait_for


def case(site):
    node = site.node()
    lake = Lake(node)
    lake.create(columns={"id": "long"}, properties={"format-version": "3"})
    lake.write(rows=[{"id": n} for n in range(3)])
    follow(node)
    snapshot = lake.write(positions=1)["current"]
    earlier = node.insist("GET", "/v1/tables/t/rows")["rows"]
    lake.write(positions=1, seed=1, rows=[{"id": 3}])
    latest = node.insist("GET", "/v1/tables/t/rows")["rows"]
    node.stop()
    for copy in [] if CONTROL else [*site.store.rglob("*.vectors*"), *site.store.rglob("*.deaths*")]:
        copy.unlink()
    node.start()
    node.cli("repair", "t")
    wait_for("the latest snapshot", lambda: attempt(lambda: sorted(map(str, node.rows("t")))) == sorted(map(str, latest)))
    got = attempt(lambda: node.insist("GET", "/v1/tables/t/rows", params={"snapshot_id": snapshot})["rows"])
    return got == earlier, f"expected {earlier}, got {got}"


run(case)
