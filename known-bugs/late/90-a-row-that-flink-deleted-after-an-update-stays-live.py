"""Flink, not in upsert mode, updates a stored row, deletes it and inserts its key anew, in one checkpoint.

The deleted row is live, and the new one is ignored. In the control the new row has a greater version.
A late update makes the same files, so a refusal that names the way to declare one is right too.
"""
# Fixed.

from kit import statuses_after
from rig import CONTROL, run


def case(site):
    changes = f"-U,9,1,old +U,9,5,deleted -D,9,5,deleted +I,9,{6 if CONTROL else 1},again"
    got = statuses_after(site, changes, upsert_mode=False, materialize="NONE")
    refused = not CONTROL and "warehouse=upserts" in got
    return got == ["again"] or refused, f"expected ['again'], got {got}"


run(case)
