"""At level 4, one missing file of a followed table of upserts has a restarted server refuse the rows of its other files.

--control leaves the file in place.
"""

import time

import pyarrow.parquet as pq
from lakekit import Lake, follow
from rig import CONTROL, attempt, run


def case(site):
    node = site.node("--feature-level=4")
    lake = Lake(node)
    lake.create(columns={"id": "long", "postcode": "string", "status": "string"}, key=["id"])
    def upsert(rows):
        lake.write(rows=rows, deletes=rows, by=["id"])
    def read():
        return [(r["id"], r["status"]) for r in node.lookup("t", "postcode", equals="P150000")]
    for c in range(4):
        upsert({"from": c * 50000, "to": (c + 1) * 50000, "row": {"id": "#", "postcode": "P#", "status": "new"}})
        if c == 0:
            file, = [f for f in site.lake.rglob("*.parquet") if "status" in pq.read_schema(f).names]
    follow(node)
    node.index("t", "postcode", "postcode")
    for i in range(3):
        upsert([{"id": 6, "postcode": "P6", "status": f"s{i}"}])
        read()
        time.sleep(1)
    if not CONTROL:
        file.rename(site.folder / "away")
    assert read() == [(150000, "new")]
    node.stop()
    node.start()
    time.sleep(8)
    t = time.monotonic()
    got = attempt(read)
    t = time.monotonic() - t
    info = node.call("GET", "/v1/tables/t")
    return got == [(150000, "new")], f"expected a row of a sound file, got {got} after {t:.0f} s; level {info['feature_level']}, {info['follows']}"


run(case)
