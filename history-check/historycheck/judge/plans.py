"""Judges Iceberg plans of rows against the lookups that they repeat, which the model has judged."""

from ..record import NO_REPLY, Call
from .verdict import Promise, Verdict


def judge_plans(calls: list[Call], verdict: Verdict) -> int:
    """Returns how many there were."""
    for call in calls:
        if call.kind == "plan":
            possible = call.status in (200, 404, 503, NO_REPLY) or "expired" in call.reply.get("message", "")
            verdict.require(Promise.HONEST_ERRORS, possible, call, call.reply)
    copies = [call for call in calls if call.kind == "plan" and "copied_rows" in call.reply]
    for call in copies:
        copied, found = call.reply["copied_rows"], call.note["rows"]
        verdict.require(Promise.EXACT, copied == found, call, f"copied {copied} rows, and the lookup had {found}")
    return len(copies)
