"""After log slots were given up, a deletion by condition removes rows that do not match, and leaves rows that do.

A load of 256 files is lost with the log's last slots, which the operator gives up as the runbook says. The job runs again and writes
the same rows under the same names, dealt to the files in another order. The stored bounds of the lost load are named only by ids
and paths, so they pass for the new files' bounds, and whole files leave unread on their word. That breaks the promises that a
deletion removes just the matching rows, and that an acknowledged commit is durable. --control makes no deletion before the loss,
so no bounds are stored.
"""

# Fixed.

import shutil
import subprocess

from rig import CONTROL, run
from rig.log import give_up_after, last_slot
from rig.nodes import LAUNCHER

FILES = 256


def load(site, node, ids):
    files = [site.put(f"part-{number:05}.parquet", {"id": [value]}) for number, value in enumerate(ids)]
    node.commit("t", files=[file.as_uri() for file in files], **{"import": True})


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1000]})
    table = node.call("GET", "/v1/tables/t")["id"]
    kept = last_slot(site.store, table)
    load(site, node, range(FILES))
    if not CONTROL:
        node.insist("POST", "/v1/tables/t/deletes", {"request_id": "none", "column": "id", "equals": -1})
    node.kill()

    give_up_after(site.store, table, kept)
    for witnesses in site.store / "witness" / table, site.store / "log" / table / "witness":
        shutil.rmtree(witnesses, ignore_errors=True)
    subprocess.run([LAUNCHER, "restored", site.store], check=True, capture_output=True)
    node.start().cli("repair", "t")
    assert node.rows("t") == [{"id": 1000}]

    load(site, node, reversed(range(FILES)))
    assert len(node.rows("t")) == FILES + 1
    node.insist("POST", "/v1/tables/t/deletes", {"request_id": "oldest", "column": "id", "to": 5})
    expected, got = {1000, *range(5, FILES)}, {row["id"] for row in node.rows("t")}
    return got == expected, f"expected just the ids below 5 to go; {sorted(expected - got)} were lost, and {sorted(got - expected)} stayed"


run(case)
