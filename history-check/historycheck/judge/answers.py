"""Compares every scan and lookup with the model at its instant."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from math import inf

from ..load.tables import ALL_COLUMNS
from ..record import Call, Json, Row
from .builds import Build
from .commits import Commit
from .model import Model, matcher
from .verdict import Promise, Verdict


@dataclass
class Answer:
    """The pages of one read. Most have one."""

    pages: list[Call]
    matches: Callable[[Row], bool]

    @property
    def instant(self) -> int:
        return int(self.pages[0].reply["instant"])


def judge_answers(
    definition: Json, calls: list[Call], commits: list[Commit], builds: list[Build], verdict: Verdict
) -> None:
    answers = list(_answers([call for call in calls if call.kind == "scan"], []))
    for build in builds:
        lookups = [call for call in build.calls if call.kind == "lookup"]
        answers += _answers(lookups, [ALL_COLUMNS.index(name) for name in build.columns])
    answers.sort(key=lambda answer: answer.instant)

    placed = [(float(call.reply["instant"]), commit) for commit in commits if (call := commit.acknowledgement)]
    doubtful = _place_by_first_sighting([commit for commit in commits if commit.in_doubt], answers)
    pending = sorted(placed + doubtful, key=lambda entry: entry[0], reverse=True)
    model = Model(definition)
    for answer in answers:
        while pending and pending[-1][0] <= answer.instant:
            for part in pending.pop()[1].parts:
                model.apply(part)
        expected = model.select(answer.matches)
        first = answer.pages[0]
        if first.request.get("count"):
            # A count does not show whose rows it counted, so it may be the first to see a commit in doubt.
            unseen = [commit for at, commit in doubtful if answer.instant < at < inf and commit.first.start < first.end]
            leeway = sum(answer.matches(row) for commit in unseen for row in _written(commit))
            right = len(expected) <= first.reply["count"] <= len(expected) + leeway
            verdict.require(Promise.EXACT, right, first, "counted", first.reply["count"], "in place of", len(expected))
        else:
            _compare(answer, expected, verdict)


def _answers(reads: list[Call], positions: list[int]) -> Iterator[Answer]:
    chains = defaultdict(list)
    for call in reads:
        if call.ok:
            chains[call.note.get("chain", call.line)].append(call)
    for pages in chains.values():
        yield Answer(pages, matcher(pages[0].request, positions))


def _place_by_first_sighting(commits: list[Commit], answers: list[Answer]) -> list[tuple[float, Commit]]:
    """A commit in doubt may be absent. From the first instant that shows any of its rows, it must be there whole."""
    wanted = {row for commit in commits for row in _written(commit)}
    sightings: dict[Row, float] = {}
    for answer in answers if wanted else []:
        for page in answer.pages:
            for row in wanted.intersection(page.reply.get("rows", [])):
                sightings.setdefault(row, answer.instant)
    return [(min((sightings.get(row, inf) for row in _written(commit)), default=inf), commit) for commit in commits]


def _written(commit: Commit) -> list[Row]:
    return [row for part in commit.parts if part["kind"] == "rows" for row in part["rows"]]


def _compare(answer: Answer, expected: list[Row], verdict: Verdict) -> None:
    first = answer.pages[0]
    promise = Promise.DURABLE if first.kind == "scan" else Promise.EXACT
    got, wanted = Counter(row for page in answer.pages for row in page.reply["rows"]), Counter(expected)
    extra = list(got - wanted)
    missing = [] if answer.pages[-1].reply.get("next") else list(wanted - got)
    evidence = f"at {answer.instant} lacks {len(missing)} rows {missing[:2]} and has {len(extra)} too many {extra[:2]}:"
    verdict.require(promise, not missing and not extra, first, evidence, first.request)
    for page in answer.pages if "limit" in first.request else []:
        fits = page.reply["instant"] == answer.instant and len(page.reply["rows"]) <= first.request["limit"]
        verdict.require(promise, fits, page, "is over the limit, or at another instant than", first)
