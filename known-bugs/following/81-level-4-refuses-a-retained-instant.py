"""At level 4, a restarted server refuses a retained instant of a sound table once the source has expired its snapshot.

--control does not expire it.
"""

import time

from lakekit import Lake, follow
from rig import CONTROL, attempt, run


def case(site):
    node = site.node("--feature-level=4")
    lake = Lake(node)
    lake.create(columns={"id": "long", "postcode": "string", "status": "string"}, key=["id"])
    def upsert(rows):
        lake.write(rows=rows, deletes=rows, by=["id"])
    def read(**m):
        return [r["status"] for r in node.lookup("t", "postcode", equals="P6", **m)]
    for c in range(4):
        upsert({"from": c * 50000, "to": (c + 1) * 50000, "row": {"id": "#", "postcode": "P#", "status": "new"}})
    follow(node)
    node.index("t", "postcode", "postcode")
    for i in range(4):
        at = node.call("GET", "/v1/tables/t")["instant"]
        upsert([{"id": 6, "postcode": "P6", "status": f"s{i}"}])
        read()
        time.sleep(1)
    if not CONTROL:
        lake.expire(keep=1)
    assert read(at=at) == ["s2"]
    node.stop()
    node.start()
    got = attempt(lambda: read(at=at))
    return got == ["s2"], f"expected s2, got {got}"


run(case)
