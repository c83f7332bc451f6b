"""A restored data file stops following, and `repair`, which is to take it in again, fails on that very file.

The source commits an equality delete before the repair. To apply it the follower must read the file, and `repair` catches up before it
looks at any file.
--control repairs before that commit.
"""

import shutil
import time

from kit import Lake, follow
from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    lake = Lake(node)
    lake.create(columns={"id": "long"})
    lake.write(rows=[{"id": 1}, {"id": 2}])
    follow(node)
    file = next(site.lake.rglob("data-*.parquet"))
    shutil.copyfile(file, site.folder / "backup")
    (site.folder / "backup").replace(file)
    if CONTROL:
        node.cli("repair", "t")
    lake.write(deletes=[{"id": 1}], by=["id"])
    expected = [{"id": row["1"]} for row in lake.read()]
    for _ in range(3):
        said, got = attempt(lambda: node.cli("repair", "t")), attempt(lambda: node.rows("t"))
        if got == expected:
            break
        time.sleep(6)
    return got == expected, f"expected {expected} after a repair, as in Iceberg Java; repair said {said!r}, and a scan gives {got}"


run(case)
