"""The loss of a log's newest slots goes unnoticed, so an acknowledged commit vanishes. With --control they stay."""

# Fixed.

from rig import CONTROL, attempt, run
from rig.log import last_slot, lose, slots_after


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    table = node.call("GET", "/v1/tables/t")["id"]
    node.write("t", {"id": [1]})
    older = last_slot(site.store, table)
    node.write("t", {"id": [2]})
    node.stop()
    if not CONTROL:
        lose(site.store, table, slots_after(site.store, table, older))
    got = attempt(lambda: sorted(row["id"] for row in node.start().rows("t")))
    return got == [1, 2] or "damaged" in str(got), f"Expected ids [1, 2] or a `damaged` error; got {got}"


run(case)
