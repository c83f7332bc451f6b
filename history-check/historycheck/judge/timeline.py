"""Judges the timeline that servers show: one history for all of them, which is that of the clients."""

from bisect import bisect_right
from datetime import datetime
from itertools import pairwise
from math import inf

from ..record import Call, Json
from .commits import Commit
from .verdict import Promise, Verdict


class Timeline:
    """Every event that some server showed. Many instants have none."""

    def __init__(self, calls: list[Call]) -> None:
        replies = [call for call in calls if call.kind == "timeline" and call.ok]
        # Release 0.5.0 ignores no write, and lacks that field.
        self.sightings = [({"ignored": 0} | event, call) for call in replies for event in call.reply["events"]]
        self.events: dict[int, Json] = dict(sorted({event["instant"]: event for event, _ in self.sightings}.items()))
        self._instants = [0, *self.events, inf]
        self._times = [unix_time(event["time"]) for event in self.events.values()]

    def meant_by(self, request: Json) -> tuple[float, float]:
        """The lowest and the highest instant that a read's `at` or `at_time` can mean."""
        if "at" in request:
            return request["at"], request["at"]
        before = bisect_right(self._times, unix_time(request["at_time"]))
        return self._instants[before], self._instants[before + 1] - 1


def unix_time(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def judge_timeline(timeline: Timeline, commits: list[Commit], clock_skew: float, verdict: Verdict) -> None:
    promise = Promise.ONE_HISTORY
    for event, call in timeline.sightings:
        other = timeline.events[event["instant"]]
        verdict.require(promise, event == other, call, "shows", event, "and another reply", other)
    for earlier, later in pairwise(timeline.events.values()):
        verdict.require(promise, unix_time(earlier["time"]) <= unix_time(later["time"]), later, "is before", earlier)

    by_request = {commit.first.request["request_id"]: commit for commit in commits}
    shown: dict[str, Json] = {}
    for event in timeline.events.values():
        if event["kind"] == "commit":
            first, commit = shown.setdefault(event["detail"], event), by_request.get(event["detail"])
            verdict.require(promise, first is event, event, "repeats", first)
            possible = commit is not None and (commit.in_doubt or commit.acknowledgement is not None)
            verdict.require(promise, possible, event, "was refused or never sent")
    acknowledged = {done.reply["instant"] for commit in commits if (done := commit.acknowledgement)}
    for call in {call.line: call for _, call in timeline.sightings}.values():
        listed = {event["instant"] for event in call.reply["events"]}
        span = range(min(listed), max(listed))
        left_out = [instant for instant in acknowledged - listed if instant in span]
        verdict.require(promise, not left_out, call, "leaves out the commits at", left_out)
    for request_id, commit in by_request.items():
        if (done := commit.acknowledgement) and (own := shown.get(request_id)):
            verdict.require(promise, own["instant"] == done.reply["instant"], done, "got", done.reply, "but is", own)
            in_time = commit.first.start - clock_skew <= unix_time(own["time"]) <= done.end + clock_skew
            verdict.require(promise, in_time, own, "has a time outside", done)
