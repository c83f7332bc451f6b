"""Judges the deletions by condition of a table, which are made one at a time."""

from collections import Counter, defaultdict

from ..record import Call, Json, Row
from .commits import Commit
from .instants import judge_loads
from .keys import row_matcher
from .model import Model
from .order import HighWater
from .verdict import Promise, Verdict


def judge_deletions(
    definition: Json, calls: list[Call], commits: list[Commit], seen: HighWater, verdict: Verdict
) -> dict[int, set[Row]]:
    """Each must kill just the rows that matched at one instant while it ran. Returns them by the deletion's instant."""
    writes = {call.reply["instant"]: commit for commit in commits if (call := commit.acknowledgement)}
    deletions = _first_attempts(calls, verdict)
    scans = defaultdict(list)
    for call in calls:
        if call.kind == "scan" and call.ok and call.reply["instant"] in deletions and "limit" not in call.request:
            scans[call.reply["instant"]].append(call)

    model = Model(definition)
    written_at: dict[Row, int] = {}
    killed: dict[int, set[Row]] = {}
    for instant in sorted({*writes, *deletions}) if deletions else []:
        if commit := writes.get(instant):
            for part in commit.parts:
                model.apply(part, supersedes=not commit.is_first_import)
                written_at |= dict.fromkeys(part["rows"], instant)
        if deletion := deletions.get(instant):
            matching = model.select(row_matcher(deletion.request, [deletion.request["column"]]))
            ages = {row: written_at[row] for row in matching}
            left = {row for scan in scans[instant] for row in scan.reply["rows"]}
            began = max([seen.before(deletion.start)[0], *(at for row, at in ages.items() if row not in left)])
            killed[instant] = {row for row, at in ages.items() if at <= began}
            model.remove(killed[instant])
        for scan in scans[instant]:
            wanted, got = Counter(model.select(lambda row: True)), Counter[Row](scan.reply["rows"])
            evidence = "lacks", list(wanted - got)[:2], "and has too many:", list(got - wanted)[:2]
            verdict.require(Promise.DURABLE, wanted == got, scan, *evidence)
    fruitful = [call for call in calls if call.kind == "delete" and call.ok and killed[call.reply["instant"]]]
    judge_loads(calls, fruitful, verdict)
    return killed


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
