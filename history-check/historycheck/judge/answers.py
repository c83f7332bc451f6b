"""Compares every scan and lookup with the model at its instant."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import groupby
from math import inf
from typing import Any

from ..load.tables import ALL_COLUMNS
from ..record import Call, Json, Row
from ..terms import column_of, in_list
from .builds import Build
from .commits import Commit
from .keys import matching_keys, row_matcher
from .model import Model, rank
from .timeline import Timeline
from .verdict import Promise, Verdict

_STAMP = ALL_COLUMNS.index("stamp")
_CONDITIONS = ("equals", "in", "prefix", "from", "to", "is_null", "descending")


@dataclass
class Answer:
    """The pages of one read. Most have one."""

    pages: list[Call]
    matches: Callable[[Row], bool]
    ordered_by: Build | None = None
    left_for_later: list[Row] = field(default_factory=list)

    @property
    def instant(self) -> int:
        return int(self.pages[0].reply["instant"])

    @property
    def descending(self) -> bool:
        return bool(self.pages[0].request.get("descending"))

    def place_of(self, row: Row, key: list[str]) -> Any:
        """In the index's order. A covering index orders equal values by the record key."""
        assert self.ordered_by
        values = map(rank, matching_keys(self.pages[0].request, self.ordered_by.columns)(row))
        tie = [row[ALL_COLUMNS.index(name)] for name in key if self.ordered_by.include]
        return sorted(values, reverse=self.descending)[:1], rank(tie)

    @property
    def rows(self) -> list[Row]:
        return [row for page in self.pages for row in page.reply.get("rows", [])]


def judge_answers(
    definition: Json,
    calls: list[Call],
    commits: list[Commit],
    deleted: dict[int, set[Row]],
    builds: list[Build],
    verdict: Verdict,
) -> None:
    answers = list(_answers([call for call in calls if call.kind == "scan"], []))
    queries = [call for call in calls if call.kind == "query" and call.ok]
    answers += [Answer([call], row_matcher(call.request, call.note["terms"])) for call in queries]
    for build in builds:
        lookups = [call for call in build.calls if call.kind == "lookup"]
        for answer in _answers(lookups, build.columns):
            _judge_use_of_entries(answer, build, definition["key"], verdict)
            answers.append(answer)
    answers.sort(key=lambda answer: answer.instant)
    _compare_all(definition, answers, commits, Timeline(calls), deleted, verdict)
    by_order = defaultdict(list)
    for answer in answers:
        if answer.pages[0].kind == "lookup":
            _judge_order_of_values(answer, definition["key"], verdict)
            by_order[_order_of(answer)].append(answer)
    for alike in by_order.values():
        _judge_order(alike, verdict)


def _compare_all(
    definition: Json,
    answers: list[Answer],
    commits: list[Commit],
    timeline: Timeline,
    deleted: dict[int, set[Row]],
    verdict: Verdict,
) -> None:
    placed = [(float(call.reply["instant"]), commit) for commit in commits if (call := commit.acknowledgement)]
    doubtful = _place_in_doubt([commit for commit in commits if commit.in_doubt], timeline, answers)
    pending: list[tuple[float, Commit | set[Row]]] = [*placed, *doubtful, *deleted.items()]
    pending.sort(key=lambda entry: entry[0], reverse=True)
    model = Model(definition)
    for answer in answers:
        while pending and pending[-1][0] <= answer.instant:
            change = pending.pop()[1]
            if isinstance(change, Commit):
                for part in change.parts:
                    model.apply(part, supersedes=not change.is_first_import)
            else:
                model.remove(change)
        expected = model.select(answer.matches)
        first = answer.pages[0]
        if "count" in first.reply:
            # A count does not show whose rows it counted, so it may be the first to see a commit in doubt.
            unseen = [commit for at, commit in doubtful if answer.instant < at < inf and commit.first.start < first.end]
            leeway = sum(answer.matches(row) for commit in unseen for row in _written(commit))
            right = len(expected) <= first.reply["count"] <= len(expected) + leeway
            verdict.require(Promise.EXACT, right, first, "counted", first.reply["count"], "in place of", len(expected))
        else:
            _compare(answer, expected, verdict)


def _answers(reads: list[Call], terms: list[str]) -> Iterator[Answer]:
    chains = defaultdict(list)
    for call in reads:
        if call.ok:
            chains[call.note.get("chain", call.line)].append(call)
    for pages in chains.values():
        yield Answer(pages, row_matcher(pages[0].request, terms))


def _judge_use_of_entries(answer: Answer, build: Build, key: list[str], verdict: Verdict) -> None:
    """Also notes whether the answer is in the index's order, as a covered one is unasked."""
    first = answer.pages[0]
    chosen = set(first.request.get("columns", ALL_COLUMNS))
    counts = bool(first.request.get("count"))
    covered = bool(build.include) and (counts or chosen <= {*build.columns, *build.include, *key})
    if covered and any(map(in_list, build.columns)):
        covered = bool(first.request.keys() & {"equals", "is_null"}) or len(set(first.request.get("in", []))) == 1
    if covered:
        fetches = sum(page.reply.get("stats", {}).get("data_reads", 0) for page in answer.pages)
        verdict.require(Promise.INDEX_ANSWERS, fetches == 0, first, "made", fetches, "fetches")
    if covered or first.request.get("order") == "index":
        answer.ordered_by = build


def _judge_order_of_values(answer: Answer, key: list[str], verdict: Verdict) -> None:
    """The rows that a limit has cut off must all come after those that were given."""
    first, build = answer.pages[0], answer.ordered_by
    if build and set(first.request.get("columns", ALL_COLUMNS)) >= set(map(column_of, build.columns)):
        places = [answer.place_of(row, key) for row in answer.rows if answer.matches(row)]
        places += sorted((answer.place_of(row, key) for row in answer.left_for_later), reverse=answer.descending)
        in_order = places == sorted(places, reverse=answer.descending)
        verdict.require(Promise.ONE_ORDER, in_order, first, "gave its values out of order, or skipped one")


def _place_in_doubt(commits: list[Commit], timeline: Timeline, answers: list[Answer]) -> list[tuple[float, Commit]]:
    """Such a commit may be absent. It must be there whole from its event, or from the first sight of a row of it."""
    shown = {event["detail"]: at for at, event in timeline.events.items() if event["kind"] == "commit"}
    sightings: dict[str, float] = {}
    for answer in answers if commits else []:
        for row in answer.rows:
            sightings.setdefault(row[_STAMP], answer.instant)

    def first_sight(commit: Commit) -> float:
        return min((sightings.get(row[_STAMP], inf) for row in _written(commit)), default=inf)

    return [(shown.get(commit.first.request["request_id"], first_sight(commit)), commit) for commit in commits]


def _order_of(answer: Answer) -> tuple[int, str]:
    """Where a row comes in an index on a list depends on which of its elements match."""
    build, request = answer.ordered_by, answer.pages[0].request
    on_list = build and any(map(in_list, build.columns))
    return id(build), repr([request.get(name) for name in _CONDITIONS]) if on_list else ""


def _judge_order(lookups: list[Answer], verdict: Verdict) -> None:
    """Paging, and a client that resumes a broken answer, rest on one order of rows for each instant."""
    for _, group in groupby(lookups, lambda answer: answer.instant):
        longest, *others = sorted(group, key=lambda answer: len(answer.rows), reverse=True)
        ranks = {row[_STAMP]: place for place, row in enumerate(longest.rows)}
        for answer in others:
            sign = 1 if answer.descending == longest.descending else -1
            shared = [sign * ranks[row[_STAMP]] for row in answer.rows if row[_STAMP] in ranks]
            shared += sorted(sign * ranks[row[_STAMP]] for row in answer.left_for_later if row[_STAMP] in ranks)
            if len(shared) > 1:
                evidence = answer.pages[0], "orders its rows otherwise than", longest.pages[0]
                verdict.require(Promise.ONE_ORDER, shared == sorted(shared), *evidence)


def _written(commit: Commit) -> list[Row]:
    return [row for part in commit.parts if part["kind"] == "rows" for row in part["rows"]]


def _compare(answer: Answer, expected: list[Row], verdict: Verdict) -> None:
    first = answer.pages[0]
    promise = Promise.DURABLE if first.kind == "scan" else Promise.EXACT
    if answer.pages[-1].reply.get("next"):
        given = {row[_STAMP] for row in answer.rows}
        answer.left_for_later = [row for row in expected if row[_STAMP] not in given]
    if chosen := first.request.get("columns"):
        expected = [tuple(v if name in chosen else None for name, v in zip(ALL_COLUMNS, row)) for row in expected]
    got, wanted = Counter(answer.rows), Counter(expected)
    extra = list(got - wanted)
    missing = [] if answer.pages[-1].reply.get("next") else list(wanted - got)
    evidence = f"at {answer.instant} lacks {len(missing)} rows {missing[:2]} and has {len(extra)} too many {extra[:2]}:"
    verdict.require(promise, not missing and not extra, first, evidence, first.request)
    for page in answer.pages if "limit" in first.request else []:
        fits = page.reply["instant"] == answer.instant and len(page.reply["rows"]) <= first.request["limit"]
        verdict.require(promise, fits, page, "is over the limit, or at another instant than", first)
