"""Judges the scans of a table that is deleted from by condition, one deletion at a time."""

from collections import Counter, defaultdict

from ..load.tables import ALL_COLUMNS
from ..record import Call, Json, Row
from .commits import Commit
from .model import Model, matcher
from .order import HighWater
from .verdict import Promise, Verdict


def judge_deletions(
    definition: Json, calls: list[Call], commits: list[Commit], seen: HighWater, verdict: Verdict
) -> None:
    """A deletion must kill, all at its own instant, just the rows that matched at one instant while it ran."""
    writes = {call.reply["instant"]: commit for commit in commits if (call := commit.acknowledgement)}
    deletions = _first_attempts(calls, verdict)
    scans = defaultdict(list)
    for call in calls:
        if call.kind == "scan" and call.ok:
            scans[call.reply["instant"]].append(call)

    model = Model(definition)
    written_at: dict[Row, int] = {}
    killed: set[Row] = set()
    for instant in sorted({*writes, *deletions, *scans}):
        if commit := writes.get(instant):
            for part in commit.parts:
                model.apply(part, supersedes=not commit.is_first_import)
                written_at |= dict.fromkeys(part["rows"], instant)
        if deletion := deletions.get(instant):
            live = model.select(lambda row: row not in killed)
            matching = filter(matcher(deletion.request, [ALL_COLUMNS.index(deletion.request["column"])]), live)
            ages = {row: written_at[row] for row in matching}
            left = {row for scan in scans[instant] for row in scan.reply["rows"]}
            began = max([seen.before(deletion.start)[0], *(at for row, at in ages.items() if row not in left)])
            killed |= {row for row, at in ages.items() if at <= began}
        for scan in scans[instant]:
            wanted, got = Counter(model.select(lambda row: row not in killed)), Counter[Row](scan.reply["rows"])
            evidence = "lacks", list(wanted - got)[:2], "and has too many:", list(got - wanted)[:2]
            verdict.require(Promise.DURABLE, wanted == got, scan, *evidence)


def _first_attempts(calls: list[Call], verdict: Verdict) -> dict[int, Call]:
    """By the instant that each deletion got."""
    firsts: dict[str, Call] = {}
    instants: dict[str, int] = {}
    for call in sorted((call for call in calls if call.kind == "delete"), key=lambda call: call.start):
        request_id = call.request["request_id"]
        firsts.setdefault(request_id, call)
        if call.ok:
            instant = instants.setdefault(request_id, call.reply["instant"])
            verdict.require(Promise.COMMITS_ONCE, instant == call.reply["instant"], call, "first got", instant)
    return {instant: firsts[request_id] for request_id, instant in instants.items()}
