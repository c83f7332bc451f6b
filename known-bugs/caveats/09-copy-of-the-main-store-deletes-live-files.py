"""A trial on a copy of the main store takes the data store over while the original is down, and deletes the original's live files.

The original's node is stopped and its disk is out of the trial's sight, as during a reboot of its machine. The trial's node starts with
no question. Once the trial is deleted and the original is back, the rows of its files in the data store are gone.
--control leaves the original in sight, so the trial is refused.
"""

# Fixed.

import shutil

from kit import patient_ids, unstarted, write
from rig import CONTROL, attempt, run

# About half of all objects go to the data store.
TABLES = [f"t{number}" for number in range(14)]


def maintain(node, table):
    """Nodes do both by themselves, the second after an hour."""
    node.insist("POST", f"/v1/tables/{table}/compact", {})
    node.insist("POST", f"/v1/tables/{table}/clean", {"retain_seconds": 0}, headers=node.seen(table))


def case(site):
    (site.folder / "data").mkdir()
    live = site.node(f"--data-store={site.folder / 'data'}")
    for table in TABLES:
        live.create(table, {"id": "long"})
        for row in 1, 2, 3:
            write(live, table, {"id": [row]})
        maintain(live, table)
    live.stop()
    copy, away = site.folder / "trial", site.folder / "away"
    shutil.copytree(site.store, copy)
    if not CONTROL:
        site.store.rename(away)
    trial = unstarted(site, copy)
    try:
        trial.start()
    except (RuntimeError, TimeoutError) as refusal:
        print(refusal)
    else:
        for table in TABLES:
            write(trial, table, {"id": [9]})
            maintain(trial, table)
        trial.stop()
    shutil.rmtree(copy)
    if not CONTROL:
        away.rename(site.store)
    live.start()
    lost = [got for table in TABLES if (got := attempt(lambda: patient_ids(live, table))) != [1, 2, 3]]
    return not lost, f"expected the original's rows in all {len(TABLES)} tables, got {len(lost)} without them: {lost[:1]}"


run(case)
