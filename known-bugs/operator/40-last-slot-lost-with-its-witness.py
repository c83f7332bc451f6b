"""The newest log slots are lost together with their witnesses, and the table answers without their commit.

--control loses the slots alone, which gives `damaged`.
"""

import shutil

from opskit import CONTROL, attempt, run


def case(site):
    node = site.node("node").start()
    table = node.create("t", id="long")["id"]
    node.write("t", [{"id": 1}])
    slots = site.store / "log" / table / "slots"
    earlier = set(slots.iterdir())
    node.write("t", [{"id": 2}])
    node.kill()
    for slot in set(slots.iterdir()) - earlier:
        slot.unlink()
    if not CONTROL:
        shutil.rmtree(site.store / "witness" / table)
    node.start()
    got = attempt(lambda: sorted(row["id"] for row in node.rows("t")))
    return got == [1, 2] or "damaged" in got, f"Expected the rows [1, 2] or `damaged`; got {got}"


run(case)
