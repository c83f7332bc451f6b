"""Judges a table's feature level, and counts the commits at each."""

import re
from collections import Counter
from math import inf

from ..record import HELD_LEVEL, LEVEL_RELEASED, OLD_RELEASE, Call, Fault
from .commits import Commit
from .order import HighWater
from .verdict import Promise, Verdict

_SECONDS_UNTIL_A_NODE_IS_FORGOTTEN = 6
_NOT_UNDERSTOOD = re.compile(r"Unknown field '(delta|descending)'|.* no route POST .*/deletes")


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


def without_refusals_by_old_nodes(record: list[Call], faults: list[Fault], skew: float) -> list[Call]:
    """The level can rise while a fault hides the last old node. Once that is back, new features are refused again."""
    upgraded = max((fault.end for fault in faults if fault.kind == LEVEL_RELEASED), default=-inf)
    began_old = any(fault.kind == OLD_RELEASE for fault in faults)
    new_since: dict[str, float] = {}
    for call in record:
        if call.ok and (call.kind == "delete" or call.request.keys() & {"delta", "descending"}):
            new_since[call.server] = min(call.end, new_since.get(call.server, upgraded))

    def is_excused(call: Call) -> bool:
        message = call.reply.get("message", "")
        if call.error == "refused" and message.startswith("Cannot follow a Delta table yet"):
            return call.start < upgraded + skew + _SECONDS_UNTIL_A_NODE_IS_FORGOTTEN
        may_be_old = began_old and call.start < new_since.get(call.server, upgraded)
        return may_be_old and call.status in (400, 404) and bool(_NOT_UNDERSTOOD.match(message))

    return [call for call in record if not is_excused(call)]
