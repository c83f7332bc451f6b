"""Compares every scan and lookup with the model at its instant."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import groupby
from math import inf

from ..load.tables import ALL_COLUMNS
from ..record import Call, Json, Row
from ..terms import column_of, in_list
from .builds import Build
from .commits import Commit
from .keys import matching_keys, row_matcher
from .model import Model
from .verdict import Promise, Verdict

_STAMP = ALL_COLUMNS.index("stamp")
_CONDITIONS = ("equals", "in", "prefix", "from", "to", "is_null")


@dataclass
class Answer:
    """The pages of one read. Most have one."""

    pages: list[Call]
    matches: Callable[[Row], bool]
    ordered_by: Build | None = None

    @property
    def instant(self) -> int:
        return int(self.pages[0].reply["instant"])

    @property
    def rows(self) -> list[Row]:
        return [row for page in self.pages for row in page.reply.get("rows", [])]


def judge_answers(
    definition: Json, calls: list[Call], commits: list[Commit], builds: list[Build], verdict: Verdict
) -> None:
    answers = list(_answers([call for call in calls if call.kind == "scan"], []))
    for build in builds:
        lookups = [call for call in build.calls if call.kind == "lookup"]
        for answer in _answers(lookups, build.columns):
            _judge_use_of_entries(answer, build, definition["key"], verdict)
            answers.append(answer)
    answers.sort(key=lambda answer: answer.instant)
    by_order = defaultdict(list)
    for answer in answers:
        if answer.pages[0].kind == "lookup":
            by_order[_order_of(answer)].append(answer)
    for alike in by_order.values():
        _judge_order(alike, verdict)

    placed = [(float(call.reply["instant"]), commit) for commit in commits if (call := commit.acknowledgement)]
    doubtful = _place_by_first_sighting([commit for commit in commits if commit.in_doubt], answers)
    pending = sorted(placed + doubtful, key=lambda entry: entry[0], reverse=True)
    model = Model(definition)
    for answer in answers:
        while pending and pending[-1][0] <= answer.instant:
            commit = pending.pop()[1]
            for part in commit.parts:
                model.apply(part, supersedes=not commit.is_first_import)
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
    if any(map(in_list, build.columns)):
        one_value = bool(first.request.keys() & {"equals", "is_null"}) or len(set(first.request.get("in", []))) == 1
        covered = covered and one_value
    if covered:
        fetches = sum(page.reply.get("stats", {}).get("data_reads", 0) for page in answer.pages)
        verdict.require(Promise.INDEX_ANSWERS, fetches == 0, first, "made", fetches, "fetches")
    if covered or first.request.get("order") == "index":
        answer.ordered_by = build
        if chosen >= set(map(column_of, build.columns)):
            matches = map(matching_keys(first.request, build.columns), answer.rows)
            values = [min([(value is not None, value) for value in key] for key in keys) for keys in matches if keys]
            verdict.require(Promise.ONE_ORDER, values == sorted(values), first, "gave its values out of order")


def _place_by_first_sighting(commits: list[Commit], answers: list[Answer]) -> list[tuple[float, Commit]]:
    """A commit in doubt may be absent. From the first instant that shows any of its rows, it must be there whole."""
    sightings: dict[str, float] = {}
    for answer in answers if commits else []:
        for row in answer.rows:
            sightings.setdefault(row[_STAMP], answer.instant)
    return [
        (min((sightings.get(row[_STAMP], inf) for row in _written(commit)), default=inf), commit) for commit in commits
    ]


def _order_of(answer: Answer) -> tuple[int, str]:
    """Where a row comes in an index on a list depends on which of its elements match."""
    build, request = answer.ordered_by, answer.pages[0].request
    on_list = build and any(map(in_list, build.columns))
    return id(build), repr([request.get(name) for name in _CONDITIONS]) if on_list else ""


def _judge_order(lookups: list[Answer], verdict: Verdict) -> None:
    """Paging, and a client that resumes a broken answer, rest on one order of rows for each instant."""
    for _, group in groupby(lookups, lambda answer: answer.instant):
        longest, *others = sorted(group, key=lambda answer: len(answer.rows), reverse=True)
        ranks = {row[_STAMP]: rank for rank, row in enumerate(longest.rows)}
        for answer in others:
            shared = [ranks[row[_STAMP]] for row in answer.rows if row[_STAMP] in ranks]
            if len(shared) > 1:
                evidence = answer.pages[0], "orders its rows otherwise than", longest.pages[0]
                verdict.require(Promise.ONE_ORDER, shared == sorted(shared), *evidence)


def _written(commit: Commit) -> list[Row]:
    return [row for part in commit.parts if part["kind"] == "rows" for row in part["rows"]]


def _compare(answer: Answer, expected: list[Row], verdict: Verdict) -> None:
    first = answer.pages[0]
    promise = Promise.DURABLE if first.kind == "scan" else Promise.EXACT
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
