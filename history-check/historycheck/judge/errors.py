"""Judges the errors. The clients send only valid requests, and no stored object is harmed."""

from ..record import NO_REPLY, Call, Fault
from .builds import Build
from .commits import Commit
from .levels import refusals_before_the_rise
from .verdict import Promise, Verdict
from .wipes import refusals_to_wipe

# Beside `unavailable`. Whether one of these was right at the time is for the other judges.
_POSSIBLE = {
    "table": {"not_found"},
    "create_table": {"exists"},
    "drop_table": {"not_found"},
    "commit": {"refused", "expired"},
    "scan": {"expired", "not_found"},
    "lookup": {"expired", "not_ready", "not_found"},
    "verify": {"expired", "not_found"},
    "create_index": {"exists"},
    "status": {"not_found"},
    "abort": {"not_found"},
    "limit": {"not_found"},
    "drop": {"not_found"},
}


def judge_errors(
    request_seconds: float,
    key: list[str],
    calls: list[Call],
    commits: list[Commit],
    builds: list[Build],
    faults: list[Fault],
    verdict: Verdict,
) -> None:
    promise = Promise.HONEST_ERRORS
    own_index = {call.line for build in builds for call in build.calls}
    grounded = refusals_to_wipe(key, calls, commits) | refusals_before_the_rise(calls, faults)
    for call in calls:
        # A lookup that waited while its index's name passed to another index may not fit that one.
        overtaken = call.kind == "lookup" and call.line not in own_index and call.error == "invalid"
        # Iceberg's protocol has errors of its own, which the judge of plans knows.
        if call.status != NO_REPLY and not overtaken and call.kind != "plan":
            possible = call.ok or call.error in _POSSIBLE.get(call.kind, set()) | {"unavailable"}
            verdict.require(promise, possible or call.line in grounded, call, call.reply if not call.ok else "")

    uploaded = {call.reply["part"]: call.start for call in calls if call.kind == "upload" and call.ok}
    for commit in commits:
        request = commit.first.request
        born = min(uploaded[name] for name in request.get("parts", []) + request.get("files", []))
        for call in commit.attempts:
            if call.error in ("refused", "expired") and not commit.reuses_a_part:
                age = call.end - born
                verdict.require(promise, age >= request_seconds, call, f"after {age:.1f} s:", call.reply)
