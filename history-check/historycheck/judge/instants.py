"""Judges which instant a read got: fresh when it asked for the latest, and expired only past the retention."""

from bisect import bisect_right
from itertools import accumulate

from ..record import Call, Json
from .commits import Commit
from .order import HighWater
from .verdict import Promise, Verdict

_CLOCK_SKEW_SECONDS = 1


def judge_freshness(calls: list[Call], seen: HighWater, verdict: Verdict) -> None:
    for call in calls:
        if not call.ok or call.kind not in ("scan", "lookup", "table") or "after" in call.request:
            continue
        instant = call.reply["instant"]
        if "at" in call.request:
            verdict.require(Promise.FRESH, instant == call.request["at"], call, "read", instant, "for", call.request)
        else:
            known, witness = seen.before(call.start)
            verdict.require(
                Promise.FRESH, instant >= known, call, "read instant", instant, "after", witness, "saw", known
            )
        verdict.require(Promise.FRESH, call.reply.get("header_instant", instant) == instant, call, "names two instants")


def judge_retention(definition: Json, calls: list[Call], commits: list[Commit], verdict: Verdict) -> None:
    horizon = HighWater(
        (call.reply["oldest_instant"], call) for call in calls if call.ok and "oldest_instant" in call.reply
    )
    # An instant cannot have been replaced before any commit up to the next instant was sent.
    sent = sorted((call.reply["instant"], commit.first.start) for commit in commits if (call := commit.acknowledgement))
    instants = [instant for instant, _ in sent]
    replaced_after = [0.0, *accumulate((start for _, start in sent), max)]
    for call in calls:
        if call.kind not in ("scan", "lookup") or "at" not in call.request:
            continue
        at = call.request["at"]
        if call.ok:
            oldest, witness = horizon.before(call.start)
            verdict.require(
                Promise.RETENTION, at >= oldest, call, "read", at, "after", witness, "gave the oldest as", oldest
            )
        elif call.error == "expired":
            age = call.end - replaced_after[bisect_right(instants, at + 1)]
            old_enough = age >= definition["retain_seconds"] - _CLOCK_SKEW_SECONDS
            verdict.require(Promise.RETENTION, old_enough, call, f"lost instant {at} within {age:.1f} s")
