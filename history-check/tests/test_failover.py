"""The failover report must find each pause that is too long, and a load that was not carried."""

import unittest
from datetime import datetime, timezone

from historycheck.failover.pauses import misses, pauses
from historycheck.record import Call, Fault, Json

FAULTS = [Fault("kill", 20, 24, ["a"]), Fault("freeze", 40, 48, ["b"])]


def record(commits: float = 2, writers: float = 2, lookups: float = 0) -> list[Call]:
    """Ten of everything a second, but for the given pauses from the freeze on."""

    def times(pause: float) -> list[float]:
        return [tenth / 10 for tenth in range(700) if not 40 < tenth / 10 < 40 + pause]

    def call(kind: str, server: str, time: float, reply: Json) -> Call:
        return Call(kind, "t", server, time, time, {}, 200, reply)

    events = [
        {"instant": at, "time": datetime.fromtimestamp(time, timezone.utc).isoformat(), "kind": "commit", "detail": "w"}
        for at, time in enumerate(times(writers))
    ]
    calls = [call("commit", "c", time, {}) for time in times(commits)] + [call("timeline", "c", 70, {"events": events})]
    for server, pause in ("a", 0), ("b", 8), ("c", lookups):
        calls += [call("lookup", server, time, {}) for time in times(pause)]
    return calls


class FailoverTest(unittest.TestCase):
    def test_short_pauses_pass(self) -> None:
        results = pauses(record(), FAULTS)
        self.assertEqual([0.1, 2], [result["commits"] for result in results])
        self.assertEqual([], misses(results, 1, 9))

    def test_each_long_pause_is_a_miss(self) -> None:
        for what, seconds in ("commits", 3.1), ("commits", 25.0), ("writers", 3.1), ("lookups", 1.1):
            found = misses(pauses(record(**{what: seconds}), FAULTS), 1, 9)
            self.assertEqual([f"{what} paused for {seconds} s after the freeze at 40"], found)

    def test_too_few_faults_or_too_little_load_is_a_miss(self) -> None:
        results = pauses(record(), FAULTS)
        self.assertEqual(2, len(misses(results, 2, 9)))
        self.assertIn("commits a second were carried", misses(results, 1, 11)[0])
