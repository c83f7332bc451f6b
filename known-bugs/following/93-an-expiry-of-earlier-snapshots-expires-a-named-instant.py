"""The instant that a fresh read named expires if the source expires the snapshot before it, until the follower has recorded it.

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
    lake.write(rows=[{"id": 2}])
    lake.expire()
    follow(node)
    time.sleep(20)  # The follower of a quiet source asks it seldom.

    lake.write(rows=[{"id": 3}])
    lake.write(rows=[{"id": 4}])
    page = node.call("GET", "/v1/tables/t/rows?limit=1")
    if not CONTROL:
        lake.expire()
    time.sleep(4)

    got = attempt(lambda: sorted(row["id"] for row in node.rows("t", at=page["instant"])))
    rest = attempt(lambda: len(node.rows("t", after=page["next"])))
    return got == [1, 2, 3, 4] and rest == 3, f"expected four rows at the instant and three on the next page, got {got} and {rest}"


run(case)
