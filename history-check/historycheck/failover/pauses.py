"""Works out from the record how long each fault stopped commits and lookups, and whether the load was carried."""

from itertools import pairwise

from ..judge.timeline import Timeline, unix_time
from ..record import Call, Fault, Json
from .schedule import FAULT_SECONDS, INDEX, NOTICE_SECONDS, PERIOD_SECONDS

COMMIT_LIMIT_SECONDS = 3
# Less than any takeover, so lookups that wait for one are caught.
LOOKUP_LIMIT_SECONDS = 1
_CARRIED_SHARE = 0.95


def pauses(calls: list[Call], faults: list[Fault]) -> list[Json]:
    """A pause is the longest time with no success, from just before one fault until just before the next."""
    events = Timeline(calls).events.values()
    written = [unix_time(e["time"]) for e in events if e["kind"] == "commit" and not e["detail"].startswith(INDEX)]
    acknowledged = [call.end for call in calls if call.kind == "commit" and call.ok]
    lookups = [call for call in calls if call.kind == "lookup" and call.ok]
    results = []
    for fault in faults:
        start = fault.start - NOTICE_SECONDS
        end = start + PERIOD_SECONDS - NOTICE_SECONDS
        # A server that is still starting after the last kill has no lookups to go on with.
        serving = {call.server for call in lookups if start - 2 < call.end < fault.start} - set(fault.nodes)
        answers = [[call.end for call in lookups if call.server == server] for server in serving] or [[]]
        results.append(
            {
                "kind": fault.kind,
                "start": fault.start,
                "commits": _longest_gap(acknowledged, start, end),
                "writers": _longest_gap(written, start, end),
                "lookups": max(_longest_gap(times, start, end) for times in answers),
                "harmed_server": _longest_gap([c.end for c in lookups if c.server in fault.nodes], start, end),
                "other_servers": len(serving),
                "commits_per_second": round(sum(start <= time < end for time in written) / (end - start), 1),
            }
        )
    return results


def misses(results: list[Json], faults_per_kind: int, commits_per_second: float) -> list[str]:
    limits = {"commits": COMMIT_LIMIT_SECONDS, "writers": COMMIT_LIMIT_SECONDS, "lookups": LOOKUP_LIMIT_SECONDS}
    found = [
        f"{what} paused for {result[what]} s after the {result['kind']} at {result['start']}"
        for result in results
        for what, limit in limits.items()
        if result[what] > limit
    ]
    for kind in FAULT_SECONDS:
        if (count := sum(result["kind"] == kind for result in results)) < faults_per_kind:
            found.append(f"only {count} faults of kind {kind} were made")
    carried = sum(result["commits_per_second"] for result in results) / max(1, len(results))
    if carried < _CARRIED_SHARE * commits_per_second:
        found.append(f"only {carried:.1f} of {commits_per_second:.1f} commits a second were carried")
    return found


def _longest_gap(times: list[float], start: float, end: float) -> float:
    """One that is open at the end counts in full."""
    inside = sorted(time for time in times if start < time < end)
    closing = min((time for time in times if time >= end), default=end)
    return round(max(later - earlier for earlier, later in pairwise([start, *inside, closing])), 2)
