"""Judges Spark's queries of a followed source, and the plans that the connectors' client gets."""

from collections import Counter

from ..record import Call, Row
from .source import Source, matching_rows
from .verdict import Promise, Verdict

# All the sources are followed.
_REASONS = {"snapshot_unknown", "no_index", "too_many", "unavailable"}


def judge_query(query: Call, source: Source, verdict: Verdict) -> None:
    changes = source.visible_to(query)
    if not query.ok:
        # No fault of the cluster may fail a query, but the source's own cleanup can.
        excused = query.server == "spark" and source.has_expired(changes[0], query.end)
        verdict.require(Promise.HONEST_ERRORS, excused, query, query.reply)
    elif "reason" in query.reply:
        verdict.require(Promise.HONEST_ERRORS, query.reply["reason"] in _REASONS, query, query.reply)
    elif query.server == "planner":
        _judge_plan(query, changes[0], verdict)
    else:
        right = any(Counter(query.reply["rows"]) == matching_rows(change, query) for change in changes)
        verdict.require(Promise.EXACT, right, query, "has the rows of none of", *changes)


def _judge_plan(plan: Call, change: Call, verdict: Verdict) -> None:
    """An engine tests the filter again, so a plan may have other live rows, but no dead one and none twice."""
    live = dict(zip(map(tuple, change.request["places"]), change.request["rows"]))
    places = list(map(tuple, plan.reply.get("places", [])))
    for file, positions in plan.reply.get("files", {}).items():
        whole = [place for place in live if place[0] == file]
        places += whole if positions is None else [(file, position) for position in positions]
    rows: list[Row | None] = [live.get(place) for place in places]
    missing = set(matching_rows(change, plan)) - set(rows)
    verdict.require(Promise.EXACT, not missing, plan, "lacks", missing)
    sound = None not in rows and len(set(places)) == len(places)
    verdict.require(Promise.EXACT, sound, plan, "names a dead row, or one twice")
    if "rows" in plan.reply:
        same = plan.reply["rows"] == rows and plan.reply["count"] == len(rows)
        verdict.require(Promise.EXACT, same, plan, "has other rows than lie at their files and positions")
