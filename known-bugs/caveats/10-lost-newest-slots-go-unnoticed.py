"""The newest slot is lost with its witness while both servers are down, and the other server starts first.

Both keep their `--dir`. The one that had been stopped earlier serves the table without an acknowledged row, and takes new commits.
A node with the default `--dir` does the same alone. --control starts the last sequencer first.
"""

# Fixed.

import shutil

from kit import patient_ids, write
from rig import CONTROL, attempt, run
from rig.log import last_slot, lose, slots_after


def case(site):
    sequencer, other = site.node(), site.node()
    sequencer.create("t", {"id": "long"})
    write(sequencer, "t", {"id": [1]})
    assert patient_ids(other) == [1]
    other.stop()
    write(sequencer, "t", {"id": [2]})
    table = sequencer.call("GET", "/v1/tables/t")["id"]
    earlier = last_slot(site.store, table)
    held = write(sequencer, "t", {"id": [3]})
    sequencer.kill()
    lose(site.store, table, slots_after(site.store, table, earlier))
    shutil.rmtree(site.store / "witness" / table)
    first = (sequencer if CONTROL else other).start()
    got = attempt(lambda: patient_ids(first))
    again = attempt(lambda: write(first, "t", {"id": [9]}))
    return got == [1, 2, 3] or "damaged" in got, f"expected [1, 2, 3] or `damaged`, got {got}; row 3 had instant {held} and the next commit got {again}"[:400]


run(case)
