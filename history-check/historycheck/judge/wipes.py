"""Judges writes that lack a column: one that wipes a value must be refused, and no other may be."""

from math import inf

from ..load.tables import ALL_COLUMNS
from ..record import Call, Json, Row
from .commits import Commit
from .verdict import Promise, Verdict

# Below it the sequencer may be of a release that lets an added column be wiped.
_LEVEL_OF_THE_GUARD = 5


def refusals_to_wipe(key: list[str], calls: list[Call], commits: list[Commit]) -> set[int]:
    """The lines of those that have a ground: a row of the same key, with a value in a missing column, had been sent."""
    sent: dict[Row, list[tuple[float, Row]]] = {}
    refused = [call for call in calls if call.error == "invalid" and "lacks the columns" in str(call.reply)]
    refused += [call for commit in commits for call in commit.attempts if _repeats_a_rejection(call, commit)]
    for commit in commits if key and refused else []:
        for part in (part for part in commit.parts if part["kind"] != "deletes"):
            for row in part["rows"]:
                sent.setdefault(_key_of(key, part, row), []).append((commit.first.start, row))

    def may_wipe(part: Json, by: float) -> bool:
        rivals = (rival for row in part["rows"] for rival in sent.get(_key_of(key, part, row), []))
        return any(start < by and _has_more(row, part) for start, row in rivals)

    inputs = {call.line: commit.parts for commit in commits for call in commit.attempts}
    inputs |= {call.line: [call.request] for call in refused if call.kind == "upload"}
    return {call.line for call in refused if any(may_wipe(part, call.end) for part in inputs.get(call.line, []))}


def judge_wipes(
    key: list[str], calls: list[Call], commits: list[Commit], deleted: dict[int, set[Row]], verdict: Verdict
) -> None:
    views = [call for call in calls if call.kind == "table" and call.ok]
    guarded = (view for view in views if view.reply["feature_level"] >= _LEVEL_OF_THE_GUARD)
    since = min((view.reply["instant"] for view in guarded), default=inf)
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
        tries = [[uploads[name] for name in call.request.get("parts", [])] for call in commit.attempts]
        # So does a writer whose second upload of the same rows is refused, and either may have committed.
        lacked = all(
            upload.server in exact and upload.request["columns"] == part["columns"]
            for sent in tries
            for upload, part in zip(sent, commit.parts)
            if upload.request["rows"] == part["rows"]
        )
        if instant > since and lacked:
            verdict.require(Promise.DURABLE, not wiped, commit.first, "wiped values of", list(wiped)[:2])
        live |= {one: () if part["kind"] == "deletes" else row for one, part, row in written}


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
    return part["kind"] != "deletes" and any(value is not None for value in missing)
