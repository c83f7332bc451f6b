"""Gathers the attempts of each request id into one commit, and judges their outcomes."""

from collections import defaultdict
from dataclasses import dataclass

from ..record import Call, Json
from .order import HighWater
from .verdict import Promise, Verdict


@dataclass
class Commit:
    """`parts` are those of the first attempt. Until one is acknowledged, the clients repeat the same rows."""

    attempts: list[Call]
    parts: list[Json]
    reuses_a_part: bool

    @property
    def first(self) -> Call:
        return self.attempts[0]

    @property
    def acknowledgement(self) -> Call | None:
        return min((call for call in self.attempts if call.ok), key=lambda call: call.end, default=None)

    @property
    def is_first_import(self) -> bool:
        """The clients register all later files with `upsert`."""
        return "files" in self.first.request and not self.first.request.get("upsert")

    @property
    def in_doubt(self) -> bool:
        """It may have been committed with nobody told."""
        settled = any(call.ok or call.error == "refused" for call in self.attempts)
        return (
            not settled
            and not self.reuses_a_part
            and any(call.unknown or call.error == "expired" for call in self.attempts)
        )


def gather_commits(calls: list[Call]) -> list[Commit]:
    contents = {call.reply["part"]: call.request for call in calls if call.kind == "upload" and call.ok}
    attempts = defaultdict(list)
    for call in sorted((call for call in calls if call.kind == "commit"), key=lambda call: call.start):
        attempts[call.request["request_id"]].append(call)
    commits = []
    used: set[str] = set()
    for tries in attempts.values():
        names = tries[0].request.get("parts", []) + tries[0].request.get("files", [])
        commits.append(Commit(tries, [contents[name] for name in names], not used.isdisjoint(names)))
        used.update(names)
    return commits


def judge_commits(commits: list[Commit], seen: HighWater, verdict: Verdict) -> None:
    promise = Promise.COMMITS_ONCE
    owners: dict[int, Call] = {}
    for commit in commits:
        if not (acknowledged := commit.acknowledgement):
            continue
        instant = acknowledged.reply["instant"]
        verdict.require(promise, not commit.reuses_a_part, acknowledged, "committed a part for the second time")
        owner = owners.setdefault(instant, acknowledged)
        verdict.require(promise, owner is acknowledged, acknowledged, "and", owner, "both got instant", instant)
        earlier, witness = seen.before(commit.first.start)
        verdict.require(
            promise, instant > earlier, acknowledged, "got instant", instant, "after", witness, "saw", earlier
        )
        for call in commit.attempts:
            agrees = call.reply["instant"] == instant if call.ok else call.error != "refused"
            verdict.require(promise, agrees, call, "got", call.reply, "but", acknowledged, "got instant", instant)
