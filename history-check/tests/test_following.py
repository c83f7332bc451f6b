"""The judge of followed tables must pass a sound record, and name the right promise for each doctored read."""

import unittest

from historycheck.judge.following import judge_following
from historycheck.judge.verdict import Promise, Verdict
from historycheck.record import Call, Json

OLD, NEW, OTHER = ("a", None, "E1"), ("a", None, "N1"), ("b", None, "E1")
BY_POSTCODE = {"index": "p", "column": "postcode"}


def broken_by(
    kind: str, request: Json, status: int, reply: Json, last_change: str = "upsert", *more: Call
) -> set[Promise]:
    """The read comes after both changes."""
    calls = [
        Call("source", "t", "", 1, 2, {"operation": "upsert", "rows": [OLD, OTHER]}, 200, {"snapshot_id": 11}),
        Call("source", "t", "", 3, 4, {"operation": last_change, "rows": [NEW, OTHER]}, 200, {"snapshot_id": 12}),
        *more,
        Call(kind, "t", "s", 5, 6, request, status, reply, BY_POSTCODE),
        Call("scan", "t", "s", 7, 8, {}, 200, {"snapshot_id": 12, "rows": [OTHER, NEW]}, {"final": True}),
    ]
    verdict = Verdict()
    judge_following(calls, verdict)
    return set(verdict.violations)


class FollowingTest(unittest.TestCase):
    def test_sound_reads_pass(self) -> None:
        old = {"snapshot_id": 11, "rows": [OLD, OTHER]}
        self.assertEqual(broken_by("lookup", {"in": ["E1"], "snapshot_id": 11}, 200, old), set())
        self.assertEqual(broken_by("scan", {"snapshot_id": 11}, 410, {"error": "expired"}, "expire"), set())

    def test_a_stale_read_is_not_fresh(self) -> None:
        self.assertEqual(broken_by("scan", {}, 200, {"snapshot_id": 11, "rows": [OLD, OTHER]}), {Promise.FRESH})

    def test_a_read_may_lag_only_as_far_as_it_says(self) -> None:
        old = {"snapshot_id": 11, "rows": [OLD, OTHER]}
        self.assertEqual(broken_by("scan", {"max_lag_ms": 1500}, 200, old), set())
        self.assertEqual(broken_by("scan", {"max_lag_ms": 500}, 200, old), {Promise.FRESH})

    def test_a_deleted_row_is_not_exact(self) -> None:
        reply = {"snapshot_id": 12, "rows": [OLD, OTHER]}
        self.assertEqual(broken_by("lookup", {"in": ["E1"]}, 200, reply), {Promise.EXACT})

    def test_a_snapshot_does_not_expire_by_itself(self) -> None:
        self.assertEqual(broken_by("scan", {"snapshot_id": 11}, 410, {"error": "expired"}), {Promise.RETENTION})

    def test_the_snapshot_that_an_expiry_kept_is_not_expired(self) -> None:
        change = Call("source", "t", "", 4.2, 4.4, {"operation": "expire"}, 200, {"snapshot_id": 12})
        broken = broken_by("scan", {"snapshot_id": 12}, 410, {"error": "expired"}, "upsert", change)
        self.assertEqual(broken, {Promise.RETENTION})

    def test_a_read_that_names_no_snapshot_is_never_expired(self) -> None:
        change = Call("source", "t", "", 5.2, 5.4, {"operation": "expire"}, 200, {"snapshot_id": 13})
        for request in {}, {"snapshot_id": 12}:
            broken = broken_by("scan", request, 410, {"error": "expired"}, "upsert", change)
            self.assertEqual(Promise.RETENTION in broken, not request)

    def test_a_rollback_does_not_expire_what_it_keeps(self) -> None:
        broken = broken_by("scan", {"snapshot_id": 11}, 410, {"error": "expired"}, "rollback")
        self.assertEqual(broken, {Promise.RETENTION})

    def test_what_one_read_has_shown_the_next_must_show(self) -> None:
        slow = Call("source", "t", "", 4.5, 9, {"operation": "upsert", "rows": [NEW]}, 200, {"snapshot_id": 13})
        broken = broken_by("scan", {}, 200, {"snapshot_id": 13, "rows": [NEW]}, "upsert", slow)
        self.assertEqual(broken, {Promise.FRESH})

    def test_an_instant_that_was_shown_gives_its_snapshot_again(self) -> None:
        def broken_by_reading_again(status: int, reply: Json) -> set[Promise]:
            again = Call("scan", "t", "s", 4.2, 4.4, {"at": 70}, status, reply, {"shown": 11})
            return broken_by("scan", {}, 503, {"error": "unavailable"}, "upsert", again)

        old, new = {"snapshot_id": 11, "rows": [OLD, OTHER]}, {"snapshot_id": 12, "rows": [NEW, OTHER]}
        self.assertEqual(broken_by_reading_again(200, old | {"instant": 70}), set())
        self.assertEqual(broken_by_reading_again(200, old | {"instant": 71}), {Promise.FRESH})
        self.assertEqual(broken_by_reading_again(200, new | {"instant": 70}), {Promise.FRESH})
        self.assertEqual(broken_by_reading_again(410, {"error": "expired"}), {Promise.RETENTION})
        self.assertEqual(broken_by_reading_again(400, {"error": "invalid"}), {Promise.HONEST_ERRORS})

    def test_one_instant_never_has_two_snapshots(self) -> None:
        first = Call("scan", "t", "s", 2.2, 2.4, {}, 200, {"instant": 70, "snapshot_id": 11, "rows": [OLD, OTHER]})
        for instant, broken in (71, set()), (70, {Promise.FRESH}):
            reply = {"instant": instant, "snapshot_id": 12, "rows": [NEW, OTHER]}
            self.assertEqual(broken_by("scan", {}, 200, reply, "upsert", first), broken)

    def test_an_index_does_not_vanish_or_fail_its_verification(self) -> None:
        self.assertEqual(broken_by("lookup", {}, 404, {"error": "not_found"}), {Promise.STATES_ARE_FINAL})
        self.assertEqual(broken_by("verify", {}, 200, {"exact": False}), {Promise.EXACT})

    def test_a_missing_file_fails_no_build_and_is_no_damage(self) -> None:
        self.assertEqual(broken_by("status", {}, 200, {"state": "failed"}), {Promise.STATES_ARE_FINAL})
        self.assertEqual(broken_by("scan", {}, 500, {"error": "damaged"}), {Promise.HONEST_ERRORS})
