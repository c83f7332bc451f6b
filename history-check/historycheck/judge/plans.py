"""Judges Iceberg plans of rows against the lookups that they repeat, which the model has judged."""

from ..record import Call
from .verdict import Promise, Verdict


def judge_plans(calls: list[Call], verdict: Verdict) -> int:
    """Returns how many there were."""
    copies = [call for call in calls if call.kind == "plan" and "copied_rows" in call.reply]
    for call in copies:
        copied, found = call.reply["copied_rows"], call.note["rows"]
        verdict.require(Promise.EXACT, copied == found, call, f"copied {copied} rows, and the lookup had {found}")
    return len(copies)
