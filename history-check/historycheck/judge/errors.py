"""Judges the errors. The clients send only valid requests, and no stored object is harmed."""

from ..load.tables import ALL_COLUMNS
from ..record import NO_REPLY, Call, Json, Row
from .builds import Build
from .commits import Commit
from .verdict import Promise, Verdict

# Beside `unavailable`. Whether one of these was right at the time is for the other judges.
_POSSIBLE = {
    "table": {"not_found"},
    "create_table": {"exists"},
    "drop_table": {"not_found"},
    "commit": {"refused", "expired"},
    "scan": {"expired"},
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
    verdict: Verdict,
) -> None:
    promise = Promise.HONEST_ERRORS
    own_index = {call.line for build in builds for call in build.calls}
    made_earlier = bool(key) and not any(call.reply.get("expected_columns") for call in calls)
    guarded = _refusals_to_wipe(key, calls, commits) if made_earlier else set()
    for call in calls:
        # A lookup that waited while its index's name passed to another index may not fit that one.
        overtaken = call.kind == "lookup" and call.line not in own_index and call.error == "invalid"
        # Iceberg's protocol has errors of its own, which the judge of plans knows.
        if call.status != NO_REPLY and not overtaken and call.kind != "plan":
            possible = call.ok or call.error in _POSSIBLE.get(call.kind, set()) | {"unavailable"}
            verdict.require(promise, possible or call.line in guarded, call, call.reply if not call.ok else "")

    uploaded = {call.reply["part"]: call.start for call in calls if call.kind == "upload" and call.ok}
    for commit in commits:
        request = commit.first.request
        born = min(uploaded[name] for name in request.get("parts", []) + request.get("files", []))
        for call in commit.attempts:
            if call.error in ("refused", "expired") and not commit.reuses_a_part:
                age = call.end - born
                verdict.require(promise, age >= request_seconds, call, f"after {age:.1f} s:", call.reply)


def _refusals_to_wipe(key: list[str], calls: list[Call], commits: list[Commit]) -> set[int]:
    """A table of 0.4.0 cannot tell which columns were added, so it refuses input that would wipe a value in any."""

    def key_of(row: Row) -> Row:
        return tuple(row[ALL_COLUMNS.index(name)] for name in key)

    def may_wipe(file: Json, by: float) -> bool:
        keys = set(map(key_of, file["rows"]))
        missing = [position for position, name in enumerate(ALL_COLUMNS) if name not in file["columns"]]
        sent = (part for commit in commits if commit.first.start < by for part in commit.parts)
        rows = (row for part in sent if part["kind"] != "deletes" for row in part["rows"] if key_of(row) in keys)
        return any(row[position] is not None for row in rows for position in missing)

    inputs = [(call, commit.parts) for commit in commits for call in commit.attempts if "files" in call.request]
    inputs += [(call, [call.request]) for call in calls if call.kind == "upload" and call.request["kind"] == "rows"]
    return {
        call.line
        for call, files in inputs
        if call.error == "invalid" and "lacks the columns" in call.reply["message"]
        if any(may_wipe(file, call.end) for file in files)
    }
