"""Flink inserts a newer and then an older event of one key in one checkpoint, through a catalog with warehouse=upserts.

The older one is live, and the newer is not stored. The control is in upsert mode.
"""
# Fixed.

from kit import statuses_after
from rig import CONTROL, run


def case(site):
    got = statuses_after(site, "+I,9,5,newest +I,9,3,late", upsert_mode=CONTROL, warehouse="upserts")
    return got == ["newest"], f"expected ['newest'], got {got}"


run(case)
