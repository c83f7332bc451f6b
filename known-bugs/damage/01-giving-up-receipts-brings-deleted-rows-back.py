"""`repair --give-up` of a lost run of request ids also throws away the table's sound latest_by markers.

A late event then makes a deleted row live again, seconds after its delete, where LE4 promises a day. The runbook and the
command give only one price: that a repeated request can commit twice. The setting only makes such a run sooner: by default
there is one for each 131,072 commits. The control loses only one copy of the run, so nothing is given up.
"""
# Fixed.

import re

from rig import CONTROL, attempt, run


def case(site):
    node = site.node("--set=receipts_per_run=64")
    node.create("t", {"id": "long", "at": "long"}, key=["id"], latest_by="at")
    node.write("t", {"id": [1], "at": [10]})
    node.write("t", {"id": [1], "at": [20]}, "deletes")
    for other in range(100, 150):
        node.write("t", {"id": [other], "at": [30]})
    node.insist("POST", "/v1/tables/t/clean", {})
    node.write("t", {"id": [1], "at": [15]})
    assert not [row for row in node.rows("t") if row["id"] == 1], "the marker must work before the loss"
    node.stop()
    copies = sorted(site.store.rglob("[!.]*.requests*"))
    assert len(copies) == 2, copies
    for path in copies[:1] if CONTROL else copies:
        path.unlink()
    node.start()
    said = attempt(lambda: node.cli("repair", "t"))
    print(said)
    for lost in re.findall(r"tables/\S+\.requests\b", said)[:1]:
        print(node.cli("repair", "t", f"--give-up={lost}"))
    node.write("t", {"id": [1], "at": [15]})
    got = [row for row in node.rows("t") if row["id"] == 1]
    return not got, f"expected the delete at 20 to keep the event at 15 out, got {got}"


run(case)
