"""Judges the reads of a followed table against what its source's writer recorded."""

from collections import Counter

from ..record import NO_REPLY, Call, Row
from .connectors import judge_query
from .order import HighWater
from .source import Source, matching_rows, snapshot_asked_by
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
    source = Source(calls)
    reads = [call for call in calls if call.kind in ("scan", "lookup") and call.ok]
    drops = [call for call in calls if call.kind == "drop"]
    for call in calls:
        if call.status != NO_REPLY and call.kind != "plan":
            possible = call.ok or call.error in _POSSIBLE.get(call.kind, set()) | {"unavailable"}
            verdict.require(Promise.HONEST_ERRORS, possible, call, call.reply if not call.ok else "")
        if call.kind == "status" and call.ok:
            verdict.require(Promise.STATES_ARE_FINAL, call.reply["state"] != "failed", call, call.reply.get("reason"))
        elif call.kind == "verify" and call.ok:
            verdict.require(Promise.EXACT, call.reply["exact"], call, "found", call.reply)
        elif call.kind == "query":
            judge_query(call, source, verdict)
        elif call.kind == "lookup" and call.error == "not_found":
            dropped = any(drop.note["index"] == call.note["index"] and drop.start < call.end for drop in drops)
            verdict.require(Promise.STATES_ARE_FINAL, dropped, call, "lost an index that nobody dropped")
        elif call.says_expired:
            verdict.require(Promise.RETENTION, _may_have_expired(call, source, reads), call, call.request, call.reply)
    for read in reads:
        _judge_answer(read, source, verdict)
    _judge_sequence(reads, source, verdict)
    _judge_instants(reads, verdict)
    audited = any(call.ok and call.note.get("final") for call in calls)
    verdict.require(Promise.RECOVERS, audited, "No server gave a last scan of", calls[0].table)
    return len(reads)


def _judge_answer(read: Call, source: Source, verdict: Verdict) -> None:
    snapshot = read.reply.get("snapshot_id")
    allowed = {change.reply["snapshot_id"] for change in source.visible_to(read)}
    verdict.require(Promise.FRESH, snapshot in allowed, read, "read snapshot", snapshot, "and not one of", allowed)
    change = source.origins.get(snapshot)
    expected = matching_rows(change, read) if change else Counter()
    if "count" in read.reply:
        verdict.require(Promise.EXACT, read.reply["count"] == expected.total(), read, "should count", expected.total())
        return
    if read.note.get("covered"):
        fetches = read.reply["stats"]["data_reads"]
        verdict.require(Promise.INDEX_ANSWERS, fetches == 0, read, "made", fetches, "fetches")
    found: Counter[Row] = Counter(read.reply["rows"])
    promise = Promise.EXACT if read.kind == "lookup" else Promise.DURABLE
    verdict.require(promise, expected == found, read, "lacks", expected - found, "and has", found - expected)


def _judge_sequence(reads: list[Call], source: Source, verdict: Verdict) -> None:
    """What one read has shown, a later one must show too, though the source's writer is still waiting for its reply."""
    turns = [
        (possible, read)
        for read in reads
        if snapshot_asked_by(read) is None and (possible := source.turns_shown_by(read))
    ]
    shown = HighWater((min(possible), read) for possible, read in turns)
    for possible, read in turns:
        if "max_lag_ms" not in read.request:
            turn, witness = shown.before(read.start)
            verdict.require(Promise.FRESH, max(possible) >= turn, read, "read an earlier snapshot than", witness)


def _judge_instants(reads: list[Call], verdict: Verdict) -> None:
    """Servers work instants out by themselves, and must never give one to two snapshots."""
    firsts: dict[int, Call] = {}
    for read in reads:
        if (instant := read.reply.get("instant")) is not None:
            first = firsts.setdefault(instant, read)
            same = first.reply.get("snapshot_id") == read.reply.get("snapshot_id")
            verdict.require(Promise.FRESH, same, read, "has another snapshot at", instant, "than", first)
            verdict.require(Promise.FRESH, read.request.get("at", instant) == instant, read, "read instant", instant)


def _may_have_expired(read: Call, source: Source, answered: list[Call]) -> bool:
    """A snapshot that was rolled back may never have been followed. One that was followed goes only with its files."""
    if snapshot_asked_by(read) is None:
        return False
    asked = source.visible_to(read)[0]
    followed = any(
        one.reply.get("snapshot_id") == asked.reply["snapshot_id"] and one.end < read.start for one in answered
    )
    return source.has_expired(asked, read.end) or (source.has_rolled_back(asked, read.end) and not followed)
