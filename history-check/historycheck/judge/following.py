"""Judges the reads of a followed table against what its source's writer recorded."""

from collections import Counter

from ..load.tables import ALL_COLUMNS
from ..record import NO_REPLY, Call, Row
from .verdict import Promise, Verdict

_POSSIBLE = {
    "follow": {"exists"},
    "create_index": {"exists"},
    "drop": {"not_found"},
    "scan": {"expired"},
    "lookup": {"expired", "not_found"},
}


def judge_following(calls: list[Call], verdict: Verdict) -> int:
    """Takes the calls of one table, and returns how many of its reads were answered."""
    changes = [call for call in calls if call.kind == "source"]
    answered = 0
    for call in calls:
        if call.status != NO_REPLY and call.kind != "plan":
            possible = call.ok or call.error in _POSSIBLE.get(call.kind, set()) | {"unavailable"}
            verdict.require(Promise.HONEST_ERRORS, possible, call, call.reply if not call.ok else "")
        if call.kind == "status" and call.ok:
            verdict.require(Promise.STATES_ARE_FINAL, call.reply["state"] != "failed", call, call.reply.get("reason"))
        elif call.kind in ("scan", "lookup") and call.ok:
            _judge_answer(call, changes, verdict)
            answered += 1
        elif call.error == "expired":
            verdict.require(Promise.RETENTION, _may_have_expired(call, changes), call, "is expired for no reason")
    audited = any(call.ok and call.note.get("final") for call in calls)
    verdict.require(Promise.RECOVERS, audited, "No server gave a last scan of", calls[0].table)
    return answered


def _judge_answer(read: Call, changes: list[Call], verdict: Verdict) -> None:
    snapshot = read.reply.get("snapshot_id")
    allowed = {change.reply["snapshot_id"] for change in _may_read(read, changes)}
    verdict.require(Promise.FRESH, snapshot in allowed, read, "read snapshot", snapshot, "and not one of", allowed)
    rows: list[Row] = next(
        (change.request["rows"] for change in changes if change.reply["snapshot_id"] == snapshot), []
    )
    if read.kind == "lookup":
        column = ALL_COLUMNS.index(read.note["column"])
        rows = [row for row in rows if row[column] in read.request["in"]]
    if read.note.get("covered"):
        fetches = read.reply["stats"]["data_reads"]
        verdict.require(Promise.INDEX_ANSWERS, fetches == 0, read, "made", fetches, "fetches")
    expected = Counter(rows)
    found: Counter[Row] = Counter(read.reply["rows"])
    promise = Promise.EXACT if read.kind == "lookup" else Promise.DURABLE
    verdict.require(promise, expected == found, read, "lacks", expected - found, "and has", found - expected)


def _may_read(read: Call, changes: list[Call]) -> list[Call]:
    """The changes that made a snapshot current which this read may see."""
    if "snapshot_id" in read.request:
        return [change for change in changes if change.reply["snapshot_id"] == read.request["snapshot_id"]]
    acknowledged = sum(change.end <= read.start - read.request.get("max_lag_ms", 0) / 1000 for change in changes)
    return [change for change in changes[max(0, acknowledged - 1) :] if change.start <= read.end]


def _may_have_expired(read: Call, changes: list[Call]) -> bool:
    """The source must have expired a snapshot or rolled one back since it had the one that was asked for."""
    return any(
        asked.start < change.start < read.end and change.request["operation"] in ("expire", "rollback")
        for asked in _may_read(read, changes)[:1]
        for change in changes
    )
