"""Puts a whole record before every judge, table by table."""

from collections import Counter, defaultdict

from ..record import STORE_LOST, Call, Fault
from .answers import judge_answers
from .builds import Build, gather_builds, judge_build
from .commits import Commit, gather_commits, judge_commits
from .deletions import judge_deletions
from .drops import judge_drops
from .errors import judge_errors
from .existence import judge_columns, judge_existence
from .figures import figures
from .following import judge_following
from .instants import judge_freshness, judge_retention
from .levels import judge_levels
from .limits import judge_limits
from .order import HighWater
from .plans import judge_plans
from .timeline import Timeline, judge_timeline
from .verdict import Promise, Verdict
from .wipes import judge_wipes

_CLOCK_SKEW_SECONDS = 1


def judge(record: list[Call], faults: list[Fault]) -> Verdict:
    verdict = Verdict()
    for call in record:
        verdict.require(
            Promise.HONEST_ERRORS, "malformed" not in call.reply, call, "ends with", call.reply.get("malformed")
        )
        if call.kind == "gave_up":
            verdict.require(Promise.RECOVERS, False, call.request["client"], "gave up at line", call.line)
    for fault in faults:
        if fault.kind == "exited-unasked":
            verdict.require(Promise.RECOVERS, False, fault.nodes, "exited with no fault made")
    record = [call for call in record if "malformed" not in call.reply and not _names_a_lost_run(call, faults)]

    clocks = [0, *(fault.clock_seconds for fault in faults)]
    skew = _CLOCK_SKEW_SECONDS + max(clocks) - min(clocks)
    commits_by_level: Counter[int] = Counter()
    all_commits: list[Commit] = []
    all_builds: list[Build] = []
    by_table = defaultdict(list)
    for call in record:
        by_table[call.table].append(call)
    definitions = {call.table: call.request for call in record if call.kind == "create_table" and not call.unknown}
    for table, definition in definitions.items():
        calls = by_table[table]
        commits, builds = gather_commits(calls), gather_builds(calls)
        seen = HighWater((call.reply["instant"], call) for call in calls if call.ok and "instant" in call.reply)
        timeline = Timeline(calls)
        judge_commits(commits, seen, verdict)
        judge_timeline(timeline, commits, skew, verdict)
        judge_existence(calls, verdict)
        judge_columns(calls, verdict)
        judge_freshness(calls, seen, timeline, verdict)
        judge_retention(definition["retain_seconds"] - _CLOCK_SKEW_SECONDS, calls, commits, timeline, verdict)
        deleted = judge_deletions(definition, calls, commits, seen, verdict)
        judge_answers(definition, calls, commits, deleted, builds, verdict)
        judge_wipes(definition["key"], calls, commits, deleted, verdict)
        judge_errors(definition["request_seconds"] - skew, definition["key"], calls, commits, builds, faults, verdict)
        judge_drops(calls, builds, seen, verdict)
        commits_by_level += judge_levels(calls, commits, faults, verdict)
        for build in builds:
            judge_build(build, verdict)
            judge_limits(build, verdict)
        if not any(call.kind == "drop_table" for call in calls):
            _judge_recovery(table, calls, verdict)
        all_commits += commits
        all_builds += builds
    followed = {call.table for call in record if call.kind == "follow"}
    followed_reads = sum(judge_following(by_table[table], verdict) for table in followed)
    verdict.figures = figures(record, all_commits, all_builds, faults)
    verdict.figures["plans_of_rows"] = judge_plans(record, verdict)
    verdict.figures["deletions"] = len({call.reply["instant"] for call in record if call.kind == "delete" and call.ok})
    verdict.figures["commits_with_updates"] = sum(
        any(part["kind"] == "updates" for part in commit.parts) for commit in all_commits if commit.acknowledgement
    )
    verdict.figures["commits_by_level"] = commits_by_level
    verdict.figures |= {"reads_of_followed_tables": followed_reads}
    return verdict


def _names_a_lost_run(call: Call, faults: list[Fault]) -> bool:
    """A read may, until the run is rebuilt. The last checks show that it was."""
    lost = any(fault.kind == STORE_LOST and fault.start < call.end for fault in faults)
    return lost and call.kind in ("lookup", "verify", "plan") and ".run: it is missing" in call.reply.get("message", "")


def _judge_recovery(table: str, calls: list[Call], verdict: Verdict) -> None:
    """The last scans are what shows that the last commits were durable."""
    audited = {call.server for call in calls if call.note.get("final") and call.ok}
    for server in sorted({call.server for call in calls if call.kind == "table"}):
        verdict.require(Promise.RECOVERS, server in audited, server, "gave no last scan of", table)
