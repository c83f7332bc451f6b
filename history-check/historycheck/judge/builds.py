"""Judges each index's life: its states, its progress, and when it answered."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from ..record import Call
from .order import HighWater
from .verdict import Promise, Verdict


@dataclass
class Build:
    """`calls` leaves out those that may have reached a later index of the same name."""

    name: str
    columns: list[str]
    include: list[str]
    calls: list[Call]
    name_reused: float

    def first_sent(self, kind: str) -> float:
        return min((call.start for call in self.calls if call.kind == kind), default=inf)

    @property
    def undropped_calls(self) -> list[Call]:
        dropped = self.first_sent("drop")
        return [call for call in self.calls if call.end < dropped]

    @property
    def statuses(self) -> list[Call]:
        return [call for call in self.undropped_calls if call.ok and "state" in call.reply]


def gather_builds(calls: list[Call]) -> list[Build]:
    by_build = defaultdict(list)
    for call in calls:
        if "build" in call.note:
            by_build[call.note["build"]].append(call)
    builds = []
    name_reused: dict[str, float] = {}
    for _, own in sorted(by_build.items(), reverse=True):
        creation = min(own, key=lambda call: call.start)
        name = creation.request["name"]
        reused = name_reused.get(name, inf)
        columns, include = creation.request["columns"], creation.request.get("include", [])
        certain = [call for call in own if call.end < reused]
        builds.append(Build(name, columns, include, certain, reused))
        name_reused[name] = creation.start
    return builds


def judge_build(build: Build, verdict: Verdict) -> None:
    _judge_states(build, verdict)
    _judge_progress(build, verdict)
    _judge_serving(build, verdict)
    for kind in ("create_index", "drop"):
        if first := next((call for call in build.calls if call.kind == kind), None):
            denied = first.error in ("exists", "not_found")
            verdict.require(Promise.HONEST_ERRORS, not denied, first, "was the only such request, but got", first.reply)
    for call in build.undropped_calls:
        verdict.require(Promise.STATES_ARE_FINAL, call.error != "not_found", call, "lost an index that nobody dropped")
        if call.kind == "verify" and call.ok:
            verdict.require(Promise.EXACT, call.reply["exact"], call, "found", call.reply)
        if call.note.get("quiet") and call.unknown:
            verdict.require(Promise.RECOVERS, False, call, "got no answer once all debt was paid:", call.reply)
        elif call.note.get("quiet"):
            scanned = call.reply.get("stats", {}).get("files_scanned")
            verdict.require(Promise.INDEX_ANSWERS, scanned == 0, call, "scanned", scanned, "files")


def _judge_states(build: Build, verdict: Verdict) -> None:
    statuses = build.statuses
    aborted = build.first_sent("abort")
    ended = min(
        (call for call in statuses if call.reply["state"] != "building"), key=lambda call: call.end, default=None
    )
    final = Promise.STATES_ARE_FINAL
    for call in statuses:
        state = call.reply["state"]
        same_plan = call.reply["plan_instant"] == statuses[0].reply["plan_instant"]
        verdict.require(final, same_plan, call, "has another plan than", statuses[0])
        if ended and (state != "building" or call.start > ended.end):
            same = all(call.reply[field] == ended.reply[field] for field in ("state", "ready_instant"))
            verdict.require(final, same, call, "says", state, "but", ended, "said", ended.reply["state"])
        if state == "failed":
            verdict.require(
                final, aborted < call.end and bool(call.reply["reason"]), call, "failed:", call.reply["reason"]
            )
        else:
            verdict.require(final, call.kind != "abort" or state == "ready", call, "left the index building")


def _judge_progress(build: Build, verdict: Verdict) -> None:
    readings = [call for call in build.statuses if call.reply["state"] != "failed"]
    progress = HighWater((call.reply["rows_done"], call) for call in readings)
    for call in readings:
        done, witness = progress.before(call.start)
        rows = call.reply["rows_done"]
        verdict.require(
            Promise.DURABLE_PROGRESS, rows >= done, call, "has", rows, "rows done after", witness, "had", done
        )


def _judge_serving(build: Build, verdict: Verdict) -> None:
    promise = Promise.ONLY_READY_SERVES
    lookups = [call for call in build.undropped_calls if call.kind == "lookup"]
    ready = [call for call in build.statuses if call.reply["state"] == "ready"]
    failed = next((call for call in build.statuses if call.reply["state"] == "failed"), None)
    unready = [call for call in build.statuses if call.reply["state"] == "building"]
    unready += [call for call in lookups if call.error == "not_ready"]
    served = [call for call in lookups if call.ok]

    first_ready = min(ready + served, key=lambda call: call.end, default=None)
    for call in unready:
        verdict.require(
            promise, not first_ready or call.start < first_ready.end, call, "is not ready after", first_ready
        )
    for call in served:
        verdict.require(promise, not failed, call, "was answered by an index that failed:", failed)
        if ready and not call.reads_the_past:
            ready_instant = ready[0].reply["ready_instant"]
            verdict.require(
                promise, call.reply["instant"] >= ready_instant, call, "was answered before instant", ready_instant
            )
