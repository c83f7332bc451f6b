"""Judges whether a table was there exactly from its creation until its drop, and kept the columns that it gained."""

from math import inf

from ..record import Call
from .verdict import Promise, Verdict


def judge_existence(calls: list[Call], verdict: Verdict) -> None:
    creations = [call for call in calls if call.kind == "create_table"]
    drops = [call for call in calls if call.kind == "drop_table"]
    created = min(call.end for call in creations if not call.unknown)
    dropping = min((call.start for call in drops), default=inf)
    dropped = min((call.end for call in drops if not call.unknown), default=inf)
    verdict.require(Promise.FRESH, creations[0].error != "exists", creations[0], "found a table that is not there")
    for call in calls:
        if call.error == "not_found" and call.kind in ("table", "scan", "drop_table"):
            may_be_absent = call.start < created or call.start > dropping
            verdict.require(Promise.FRESH, may_be_absent, call, "did not find a table that is there")
        elif call.ok and call.kind in ("table", "scan", "lookup"):
            verdict.require(Promise.DROPS_ARE_FINAL, call.start < dropped, call, "found a table that was dropped")


def judge_columns(calls: list[Call], verdict: Verdict) -> None:
    dropping = min((call.start for call in calls if call.kind == "drop_table"), default=inf)
    views = [call for call in calls if call.kind == "table" and call.ok and call.end < dropping]
    for addition in (call for call in calls if call.kind == "add_column" and call.ok):
        for view in (view for view in views if view.start > addition.end):
            count = [column["name"] for column in view.reply["columns"]].count(addition.request["name"])
            verdict.require(Promise.COLUMNS_STAY, count == 1, view, "has the column of", addition, count, "times")
