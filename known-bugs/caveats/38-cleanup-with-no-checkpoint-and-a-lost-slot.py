"""Cleanup deletes a compaction's inputs though no checkpoint can be written. Then the compaction's slot is lost.

The runbook's steps should lose only the commits from that slot on, but the earlier rows are gone too.
--control lets checkpoints be written.
"""

# Fixed.

import shutil
import subprocess

from kit import patient_ids
from rig import CONTROL, attempt, run
from rig.log import give_up_after, last_slot, lose, slots_after
from rig.nodes import LAUNCHER


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    for row in 1, 2, 3:
        node.write("t", {"id": [row]})
    table = node.call("GET", "/v1/tables/t")["id"]
    checkpoints, last = site.store / "log" / table / "checkpoints", last_slot(site.store, table)
    if not CONTROL:
        assert not checkpoints.exists()
        checkpoints.touch()
    node.insist("POST", "/v1/tables/t/compact", {})
    print("clean:", attempt(lambda: node.call("POST", "/v1/tables/t/clean", {"retain_seconds": 0}, headers=node.seen("t"))))
    node.kill()
    if not CONTROL:
        checkpoints.unlink()
    lose(site.store, table, slots_after(site.store, table, last)[:1])
    got = attempt(lambda: patient_ids(node.start()))
    if got != [1, 2, 3]:
        node.stop()
        give_up_after(site.store, table, last)
        shutil.rmtree(site.store / "witness" / table)
        subprocess.run([LAUNCHER, "restored", site.store], check=True, capture_output=True)
        print("repair:", attempt(lambda: node.start().insist("POST", "/v1/tables/t/repair", {})))
        got = attempt(lambda: patient_ids(node))
    return got == [1, 2, 3], f"expected [1, 2, 3], got {got}"


run(case)
