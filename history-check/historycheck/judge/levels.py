"""Judges a table's feature level, and counts the commits at each."""

from collections import Counter

from ..record import HELD_LEVEL, LEVEL_RELEASED, Call, Fault
from .commits import Commit
from .order import HighWater
from .verdict import Promise, Verdict

# A stopped node counts as present for 4 s, the check's servers then wait 1 s, and they look once a second.
_SECONDS_TO_AGREE = 10


def refusals_before_the_rise(calls: list[Call], faults: list[Fault]) -> set[int]:
    """The lines on which a server refused `latest_by` before it can have heard that no node holds the level down."""
    released = max((fault.end for fault in faults if fault.kind == LEVEL_RELEASED), default=None)
    return {
        call.line
        for call in calls
        if "latest_by" in call.request
        and "needs feature level" in call.reply.get("message", "")
        and released is not None
        and _longest_calm(released, call.start, faults) < _SECONDS_TO_AGREE
    }


def _longest_calm(start: float, end: float, faults: list[Fault]) -> float:
    """A server that is restarted or paused begins to listen anew."""
    longest = 0.0
    for fault in sorted(faults, key=lambda fault: fault.start):
        longest = max(longest, min(fault.start, end) - start)
        start = max(start, fault.end)
    return max(longest, end - start)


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
