"""In a store that was once restored, the loss of a table's witness with all its slots since the restore goes unnoticed.

TableLog.mustHaveAWitness excuses every log whose last instant is before the era, though a backup brings its witness along. The table
should be `damaged`. A new server (a new --dir) reads.
--control leaves out the restore, and gets `damaged`.
"""

import shutil
import subprocess

from rig import CONTROL, attempt, run
from rig.nodes import LAUNCHER, ROOT


def sync(*arguments):
    subprocess.run([ROOT / ".tools/rclone/bin/rclone", "sync", *arguments], check=True, capture_output=True)


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    table = node.call("GET", "/v1/tables/t")["id"]
    node.stop()
    if not CONTROL:
        sync(site.store, site.folder / "backup")
        sync(site.folder / "backup", site.store, "--ignore-times")
    slots = site.store / "log" / table / "slots"
    earlier = set(slots.glob("*"))
    node.start()
    for row in 2, 3:
        node.write("t", {"id": [row]})
    node.kill()
    for slot in set(slots.glob("*")) - earlier:
        slot.unlink()
    shutil.rmtree(site.store / "witness" / table)
    node = site.node()
    got = attempt(lambda: node.insist("GET", "/v1/tables/t/rows")["rows"])
    if "damaged" in got:  # The runbook's step must lead on.
        node.kill()
        subprocess.run([LAUNCHER, "restored", site.store], check=True, capture_output=True)
        node.start().write("t", {"id": [4]})
    return "damaged" in got, f"expected `damaged`, got {got}"


run(case)
