"""Judges writes that lack a column: one that wipes a value must be refused, and no other may be."""

from collections.abc import Iterator
from math import inf

from ..load.tables import ALL_COLUMNS
from ..record import Call, Json, Row
from .commits import Commit
from .verdict import Promise, Verdict


def refusals_to_wipe(key: list[str], calls: list[Call], commits: list[Commit]) -> set[int]:
    """The lines of those that have a ground: a row of the same key, with a value in a missing column, may be live."""
    sent: dict[Row, list[tuple[Commit, Row]]] = {}
    refused = [call for call in calls if call.error == "invalid" and "lacks the columns" in str(call.reply)]
    refused += [call for commit in commits for call in commit.attempts if _repeats_a_rejection(call, commit)]
    for commit in commits if key and refused else []:
        for part in commit.parts:
            for row in part["rows"]:
                sent.setdefault(_key_of(key, part, row), []).append((commit, () if part["kind"] == "deletes" else row))
    owners = {call.line: commit for commit in commits for call in commit.attempts}
    contents = {call.reply["part"]: call.request for call in calls if call.kind == "upload" and call.ok}

    def has_ground(call: Call) -> bool:
        own = owners.get(call.line)
        names = call.request.get("parts", []) + call.request.get("files", [])
        parts = [contents[name] for name in names] if own else [call.request] if call.kind == "upload" else []
        return any(
            _has_more(rival, part)
            for part in parts
            for row in part["rows"]
            for rival in _possibly_live(sent.get(_key_of(key, part, row), []), own, call)
        )

    return {call.line for call in refused if has_ground(call)}


def judge_wipes(
    key: list[str], calls: list[Call], commits: list[Commit], deleted: dict[int, set[Row]], verdict: Verdict
) -> None:
    views = [call for call in calls if call.kind == "table" and call.ok]
    # The Java client's stand-in adds nulls for the columns that its writer knows.
    exact = {"lake", *(view.server for view in views)}
    uploads = {call.reply["part"]: call for call in calls if call.kind == "upload" and call.ok}
    doubtful = (part for commit in commits if commit.in_doubt for part in commit.parts)
    unknown = {_key_of(key, part, row) for part in doubtful for row in part["rows"]}
    died = {row: instant for instant, rows in deleted.items() for row in rows}
    placed = {call.reply["instant"]: commit for commit in commits if key and (call := commit.acknowledgement)}

    live: dict[Row, Row] = {}
    for instant, commit in sorted(placed.items()):
        written = [(_key_of(key, part, row), part, row) for part in commit.parts for row in part["rows"]]
        stated = {one for one, part, _ in written if not _has_more(live.get(one, ()), part)}
        wiped = {one for one, _, _ in written} - stated - unknown
        wiped = {one for one in wiped if died.get(live[one], inf) > instant}
        tries = [[uploads[name] for name in call.request.get("parts", [])] for call in _possibly_committed(commit)]
        # So does a writer whose second upload of the same rows is refused, and either may have committed.
        lacked = all(
            upload.server in exact and upload.request["columns"] == part["columns"]
            for sent in tries
            for upload, part in zip(sent, commit.parts)
            if upload.request["rows"] == part["rows"]
        )
        if lacked:
            verdict.require(Promise.DURABLE, not wiped, commit.first, "wiped values of", list(wiped)[:2])
        live |= {one: () if part["kind"] == "deletes" else row for one, part, row in written}


def _possibly_committed(commit: Commit) -> list[Call]:
    told = commit.acknowledgement.end if commit.acknowledgement else inf
    return [call for call in commit.attempts if (call.ok or call.unknown) and call.start < told]


def _possibly_live(versions: list[tuple[Commit, Row]], own: Commit | None, refusal: Call) -> Iterator[Row]:
    """Of one key's versions, the commit's own and those that may have been the newest since it was first sent."""
    start = own.first.start if own else refusal.start
    told = (call for commit, _ in versions if (call := commit.acknowledgement) and call.end < start)
    newest = max((call.reply["instant"] for call in told), default=0)
    for commit, row in versions:
        instant = commit.acknowledgement.reply["instant"] if commit.acknowledgement else inf
        if commit is own or (instant >= newest and any(c.start < refusal.end for c in _possibly_committed(commit))):
            yield row


def _repeats_a_rejection(call: Call, commit: Commit) -> bool:
    """A repeat with no header is told only that a copy of it was rejected. That copy needed the same ground."""
    copies = (other for other in commit.attempts if other is not call and other.request == call.request)
    says_so = call.error == "invalid" and "was rejected before" in str(call.reply)
    return says_so and any(copy.start < call.end and not copy.ok for copy in copies)


def _key_of(key: list[str], part: Json, row: Row) -> Row:
    return tuple(row[part["columns"].index(name)] for name in key)


def _has_more(row: Row, part: Json) -> bool:
    """Whether the row has a value in a column that the part's rows lack."""
    missing = (value for name, value in zip(ALL_COLUMNS, row) if name not in part["columns"])
    return part["kind"] == "rows" and any(value is not None for value in missing)
