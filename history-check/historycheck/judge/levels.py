"""Judges a table's feature level, and counts the commits at each."""

from collections import Counter

from ..record import HELD_LEVEL, LEVEL_RELEASED, Call, Fault
from .commits import Commit
from .order import HighWater
from .verdict import Promise, Verdict


def judge_levels(calls: list[Call], commits: list[Commit], faults: list[Fault], verdict: Verdict) -> Counter[int]:
    """A commit counts for the highest level that had been seen when it was first sent."""
    if any(call.kind == "drop_table" for call in calls):
        return Counter()
    views = [call for call in calls if call.kind == "table" and call.ok]
    seen = HighWater((view.reply["feature_level"], view) for view in views)
    for view in views:
        level, earlier = seen.before(view.start)
        verdict.require(Promise.LEVEL_RISES, view.reply["feature_level"] >= level, view, "is below", earlier)
    if views and any(fault.kind == LEVEL_RELEASED for fault in faults):
        last = max(views, key=lambda view: view.start)
        verdict.require(Promise.LEVEL_RISES, last.reply["feature_level"] > HELD_LEVEL, last, "has not risen")
    return Counter(seen.before(commit.first.start)[0] or HELD_LEVEL for commit in commits if commit.acknowledgement)
