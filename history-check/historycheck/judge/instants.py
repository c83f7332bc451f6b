"""Judges which instant a read got: fresh when it asked for the latest, and expired only past the retention."""

from bisect import bisect_right
from itertools import accumulate

from ..record import Call
from .commits import Commit
from .order import HighWater
from .timeline import Timeline
from .verdict import Promise, Verdict


def judge_freshness(calls: list[Call], seen: HighWater, timeline: Timeline, verdict: Verdict) -> None:
    for call in filter(_is_a_read, calls):
        instant = call.reply["instant"]
        if call.reads_the_past:
            lowest, highest = timeline.meant_by(call.request)
            verdict.require(Promise.FRESH, lowest <= instant <= highest, call, "read", instant, "for", call.request)
        else:
            known, witness = seen.before(_fresh_as_of(call))
            verdict.require(
                Promise.FRESH, instant >= known, call, "read instant", instant, "after", witness, "saw", known
            )
        verdict.require(Promise.FRESH, call.reply.get("header_instant", instant) == instant, call, "names two instants")
    judge_loads(calls, [call for call in calls if call.ok and call.kind == "commit"], verdict)


def judge_loads(calls: list[Call], changes: list[Call], verdict: Verdict) -> None:
    """An Iceberg client's load shows these changes of rows. Nothing else is sure to make a snapshot."""
    changed = HighWater((call.reply["instant"], call) for call in changes)
    for call in calls:
        if call.kind == "query" and call.ok and not call.reads_the_past:
            known, witness = changed.before(call.start)
            verdict.require(Promise.FRESH, call.reply["instant"] >= known, call, "loaded a snapshot before", witness)


def judge_retention(
    retain_seconds: float, calls: list[Call], commits: list[Commit], timeline: Timeline, verdict: Verdict
) -> None:
    horizon = HighWater(
        (call.reply["oldest_instant"], call) for call in calls if call.ok and "oldest_instant" in call.reply
    )
    # An instant was not replaced before the next one's commit was sent, nor before a read that found it the latest.
    stood = [(call.reply["instant"] - 1, commit.first.start) for commit in commits if (call := commit.acknowledgement)]
    latest_reads = (call for call in calls if _is_a_read(call) and not call.reads_the_past)
    stood += [(call.reply["instant"], _fresh_as_of(call)) for call in latest_reads]
    instants = sorted(instant for instant, _ in stood)
    replaced_after = [0.0, *accumulate((start for _, start in sorted(stood)), max)]
    paged = {call.note["chain"]: call.reply["instant"] for call in calls if call.ok and "chain" in call.note}
    for call in calls:
        if call.kind not in ("scan", "lookup", "plan"):
            continue
        if call.ok and call.reads_the_past:
            at = call.reply["instant"]
            oldest, witness = horizon.before(_fresh_as_of(call))
            verdict.require(
                Promise.RETENTION, at >= oldest, call, "read", at, "after", witness, "gave the oldest as", oldest
            )
        elif call.says_expired:
            asked = call.note.get("at") or paged.get(call.note.get("chain"))
            asked = asked or (timeline.meant_by(call.request)[0] if call.reads_the_past else None)
            if asked is None:
                verdict.require(Promise.RETENTION, False, call, "named no instant, and is expired")
                continue
            age = call.end - replaced_after[bisect_right(instants, asked)]
            verdict.require(Promise.RETENTION, age >= retain_seconds, call, f"lost instant {asked} within {age:.1f} s")


def _fresh_as_of(read: Call) -> float:
    return float(read.start - read.request.get("max_lag_ms", 0) / 1000)


def _is_a_read(call: Call) -> bool:
    """A later page has the instant of the first."""
    return call.ok and call.kind in ("scan", "lookup", "table") and "after" not in call.request
