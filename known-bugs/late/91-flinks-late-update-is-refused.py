"""Flink in upsert mode gets a late update of a row of the same checkpoint, and no delete. Its commit is refused.

Its planner has turned the update into a delete and an insert. The control sets table.exec.sink.upsert-materialize to NONE.
"""

from kit import statuses_after
from rig import CONTROL, run


def case(site):
    got = statuses_after(site, "+I,9,5,newest -U,9,5,newest +U,9,3,late", upsert_mode=True, materialize="NONE" if CONTROL else "AUTO")
    return got == ["newest"], f"expected ['newest'], got {got}"


run(case)
