"""The instant that a fresh read named expires if its server is killed, and the source expires the snapshots before it meanwhile.

The source still has the snapshot that was read, and it is the current one. --control expires nothing.
"""
# Fixed.

import time

from lakekit import Lake, follow
from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    lake = Lake(node)
    lake.create(columns={"id": "long"})
    lake.write(rows=[{"id": 1}])
    follow(node)
    node.rows("t")
    time.sleep(20)  # The follower of a quiet source asks it seldom.

    for row in range(2, 7):
        lake.write(rows=[{"id": row}])
    page = node.call("GET", "/v1/tables/t/rows?limit=3")
    node.kill()
    if not CONTROL:
        lake.expire()
    node.start()

    got = attempt(lambda: [row["id"] for row in node.rows("t", at=page["instant"])])
    rest = attempt(lambda: [row["id"] for row in node.rows("t", after=page["next"])])
    return got == [1, 2, 3, 4, 5, 6] and rest == [4, 5, 6], f"expected six rows at the instant and the last three on the next page, got {got} and {rest}"


run(case)
