"""What the record exercised, and its timings. These are reported and never judged, as they depend on the machine."""

from collections import Counter, defaultdict
from itertools import pairwise
from math import inf
from statistics import median

from ..load.tables import ADDED_TYPES, ALL_COLUMNS
from ..record import Call, Fault, Json
from .builds import Build
from .commits import Commit
from .timeline import unix_time


def figures(calls: list[Call], commits: list[Commit], builds: list[Build], faults: list[Fault]) -> Json:
    totals = [call for call in calls if call.kind == "stats" and call.ok]
    calls = [call for call in calls if call.kind != "stats"]
    acknowledged = [commit for commit in commits if commit.acknowledgement]
    lookups = [call for call in calls if call.kind == "lookup" and call.ok]
    reads = lookups + [call for call in calls if call.kind == "scan" and call.ok]
    outages = [fault for fault in faults if fault.kind in ("store-away", "store-silent")]
    scanned = [call.reply["stats"]["files_scanned"] for call in lookups if "stats" in call.reply]
    ends = [(build, max(build.statuses, key=lambda call: call.start)) for build in builds if build.statuses]
    return {
        "seconds": round(max(call.end for call in calls) - min(call.start for call in calls)),
        "calls": len(calls),
        "faults": len(faults),
        "faults_by_kind": Counter(fault.kind for fault in faults),
        "takeovers": _takeovers(calls),
        "commits": len(acknowledged),
        "commits_after_unknown": sum(commit.first.unknown for commit in acknowledged),
        "commits_by_java": sum(commit.first.request["request_id"].startswith("java-") for commit in acknowledged),
        "commits_in_doubt": sum(commit.in_doubt for commit in commits),
        "commits_dated_ahead": _dated_ahead(calls, acknowledged),
        "scans": sum(call.kind == "scan" and call.ok for call in calls),
        "lookups": len(lookups),
        "lookups_before_the_plan": sum(
            call.ok and call.kind == "lookup" and call.reply["instant"] < last.reply["plan_instant"]
            for build, last in ends
            for call in build.calls
        ),
        "counts": sum(bool(call.request.get("count")) for call in lookups),
        "lookups_in_covering_indexes": sum(
            call.ok and call.kind == "lookup" for build in builds if build.include for call in build.calls
        ),
        "automatic_key_indexes": _automatic_key_indexes(calls),
        "most_unsettled_keys": max(call.reply.get("unsettled_keys", 0) for call in calls),
        "reads_turned_away_for_settling": sum("to be settled" in call.reply.get("message", "") for call in calls),
        "lookups_by_time": sum("at_time" in call.request for call in lookups),
        "lookups_in_added_columns": sum(
            call.ok and call.kind == "lookup"
            for build in builds
            if build.columns[0] in ADDED_TYPES
            for call in build.calls
        ),
        "lookups_by_terms": sum(
            call.ok and call.kind == "lookup"
            for build in builds
            if not set(build.columns) <= set(ALL_COLUMNS)
            for call in build.calls
        ),
        "reads_of_delta": sum(call.table.startswith("followed_delta") for call in reads),
        "reads_with_no_store": sum(
            any(fault.start < call.start and call.end < fault.end for fault in outages) for call in reads
        ),
        "queries": Counter(f"{call.server} {_outcome(call)}" for call in calls if call.kind == "query"),
        "share_of_lookups_with_no_scan": round(scanned.count(0) / max(1, len(scanned)), 3),
        "errors": Counter(call.error or "no reply" for call in calls if not call.ok),
        "builds": Counter(last.reply["state"] for _, last in ends),
        "builds_ready_despite_a_worker_fault": _despite_worker_faults(builds, faults, {call.server for call in totals}),
        "bytes_from_peers": _bytes_from_peers(totals),
        "lock_ms": _spread([ms for _, last in ends for ms in last.reply["lock_ms"].values() if ms is not None]),
    } | _pauses(calls, acknowledged, faults)


def _outcome(query: Call) -> str:
    return "failed" if not query.ok else "served" if query.note.get("indexed", True) else "scanned"


def _automatic_key_indexes(calls: list[Call]) -> int:
    """How many were seen to be ready."""
    listed = ((call.table, index) for call in calls if call.kind == "table" for index in call.reply.get("indexes", []))
    automatic = ((table, index) for table, index in listed if index["name"] == "tidemark_key")
    return len({(table, index["plan_instant"]) for table, index in automatic if index["state"] == "ready"})


def _despite_worker_faults(builds: list[Build], faults: list[Fault], workers: set[str]) -> int:
    """Those that had sorted pieces and were still building when a fault hit only workers, which keep the pieces."""
    starts = [fault.start for fault in faults if fault.nodes and workers.issuperset(fault.nodes)]
    count = 0
    for build in builds:
        sorting = [call for call in build.statuses if call.reply["state"] == "building" and call.reply["rows_done"]]
        if sorting and any(call.reply["state"] == "ready" for call in build.statuses):
            count += any(sorting[0].end < start < sorting[-1].start for start in starts)
    return count


def _bytes_from_peers(totals: list[Call]) -> Counter[str]:
    """For each worker, over all its restarts."""
    sums: Counter[str] = Counter()
    for reply in {(call.server, call.reply["pid"]): call.reply for call in totals}.values():
        sums[reply["name"]] += reply["bytes_from_peers"]
    return sums


def _dated_ahead(calls: list[Call], acknowledged: list[Commit]) -> int:
    """Shows that moved clocks reached the sequencers."""
    answered = {(call.table, call.reply["instant"]): call.end for c in acknowledged if (call := c.acknowledgement)}
    dated = {
        (call.table, event["instant"]): unix_time(event["time"])
        for call in calls
        if call.kind == "timeline" and call.ok
        for event in call.reply["events"]
    }
    return sum(dated[commit] > answered[commit] + 1 for commit in answered.keys() & dated.keys())


def _takeovers(calls: list[Call]) -> int:
    sequencers = defaultdict(list)
    for call in calls:
        if call.kind == "table" and call.ok and call.reply["sequencer"]:
            sequencers[call.table].append((call.reply["instant"], call.reply["sequencer"]))
    return sum(a[1] != b[1] for seen in map(sorted, sequencers.values()) for a, b in pairwise(seen))


def _pauses(calls: list[Call], acknowledged: list[Commit], faults: list[Fault]) -> Json:
    """From a lone fault on a table's sequencer until a commit, and a lookup, first sent after it has succeeded."""
    views = [call for call in calls if call.kind == "table" and call.ok and "#" not in call.table]
    successes = {
        "commit": [(commit.first.start, call) for commit in acknowledged if (call := commit.acknowledgement)],
        "lookup": [(call.start, call) for call in calls if call.kind == "lookup" and call.ok],
    }
    pauses: dict[str, defaultdict[str, list[float]]] = {what: defaultdict(list) for what in successes}
    for fault in faults:
        others = [other for other in faults if other is not fault and other.end > fault.start]
        disturbed = min((other.start for other in others), default=inf)
        sequencers = {call.table: call.reply["sequencer"] for call in views if call.end < fault.start}
        for table in (table for table, sequencer in sequencers.items() if [sequencer] == fault.nodes):
            for what, sent_and_call in successes.items():
                ends = [call.end for sent, call in sent_and_call if call.table == table and sent > fault.start]
                # One that lasts into the next fault still counts, or the worst pauses would be left out.
                if ends and disturbed > fault.end:
                    pauses[what]["kill" if fault.kind.endswith("-disk") else fault.kind].append(min(ends) - fault.start)
    return {
        f"{what}_pause_seconds": {kind: _spread(seconds) for kind, seconds in sorted(by_kind.items())}
        for what, by_kind in pauses.items()
    }


def _spread(values: list[float]) -> Json:
    return {"count": len(values), "median": round(median(values), 2), "max": round(max(values), 2)} if values else {}
