"""The judge must pass a sound record, and name the right promise for each doctored one."""

import unittest

from sample import (
    A1,
    A2,
    A3,
    ABORTED,
    B1,
    C1,
    DOUBT1,
    DOUBT2,
    EVENTS,
    HELD,
    READY,
    REFUSED,
    Sample,
    event,
    events,
    rows,
    stamps,
    status,
    table,
)

from historycheck.judge.verdict import Promise
from historycheck.load.tables import ADDED_TYPES
from historycheck.record import LEVEL_RELEASED, Fault, Json

LOWER_LIMIT = status("building", 0, 10) | {"max_rows_per_second": 10}

# What is wrong: the call, the reply and status that it gets, and the promise that this breaks.
DOCTORED: dict[str, tuple[str, Json, int, Promise]] = {
    "a repeat commits again": ("repeat", {"instant": 7}, 200, Promise.COMMITS_ONCE),
    "a repeat is refused": ("repeat", {"error": "refused"}, 409, Promise.COMMITS_ONCE),
    "a part commits twice": ("reused part", {"instant": 7}, 200, Promise.COMMITS_ONCE),
    "two commits share an instant": ("held", {"instant": 6}, 200, Promise.COMMITS_ONCE),
    "a commit goes before an instant that was read": ("held", {"instant": 7}, 200, Promise.COMMITS_ONCE),
    "two servers show different events": ("timeline again", events(event(6, 13, "r2")), 200, Promise.ONE_HISTORY),
    "only one server shows an ignored write": (
        "timeline again",
        events(EVENTS[1] | {"ignored": 1}),
        200,
        Promise.ONE_HISTORY,
    ),
    "the timeline has a commit twice": ("timeline again", events(event(9, 21, "r5")), 200, Promise.ONE_HISTORY),
    "the timeline has a refused commit": ("timeline again", events(event(9, 21, "r4")), 200, Promise.ONE_HISTORY),
    "a commit has another instant": ("timeline", events(event(2, 5, "r1")), 200, Promise.ONE_HISTORY),
    "a commit is dated too late": ("timeline", events(event(3, 9, "r1")), 200, Promise.ONE_HISTORY),
    "time runs backwards": ("timeline again", events(event(12, 19, "r6")), 200, Promise.ONE_HISTORY),
    "a time means too early an instant": ("by time", rows(5, A1, B1, C1), 200, Promise.FRESH),
    "a time means too late an instant": ("by time", rows(8, A3, C1, HELD), 200, Promise.FRESH),
    "a dropped index comes back": ("listing", table(11, "i", "j"), 200, Promise.DROPS_ARE_FINAL),
    "a creation gets an older index": ("plan j", status("building", 0), 200, Promise.DROPS_ARE_FINAL),
    "a feature level falls": ("table", table(1) | {"feature_level": 2}, 200, Promise.LEVEL_RISES),
    "a limit is ignored": ("limit", LOWER_LIMIT, 200, Promise.LIMITS_STAY),
    "an earlier limit comes back": ("limited", LOWER_LIMIT, 200, Promise.LIMITS_STAY),
    "a commit is lost": ("last scan", rows(13, A3, C1), 200, Promise.DURABLE),
    "a row is doubled": ("last scan", rows(13, A3, C1, HELD, HELD), 200, Promise.DURABLE),
    "a commit is half applied": ("last scan", rows(13, A3, B1, C1, HELD), 200, Promise.DURABLE),
    "the first write of a key in a commit wins": ("last scan", rows(13, A2, C1, HELD), 200, Promise.DURABLE),
    "a refused commit appears": ("last scan", rows(13, A3, C1, HELD, REFUSED), 200, Promise.DURABLE),
    "half of an unknown commit appears": ("last scan", rows(13, A3, C1, HELD, DOUBT1), 200, Promise.DURABLE),
    "an unknown commit appears and vanishes": ("scan", rows(12, A3, C1, HELD, DOUBT1, DOUBT2), 200, Promise.DURABLE),
    "the timeline leaves out a commit": ("timeline", events(EVENTS[0], EVENTS[2]), 200, Promise.ONE_HISTORY),
    "the latest instant is expired": ("scan", {"error": "expired"}, 410, Promise.RETENTION),
    "a later page is expired too soon": ("page 2", {"error": "expired"}, 410, Promise.RETENTION),
    "a page repeats a row": ("page 2", rows(8, C1, HELD), 200, Promise.DURABLE),
    "a page skips a row": ("page 2", rows(8), 200, Promise.DURABLE),
    "a page is of another instant": ("page 2", rows(9, HELD), 200, Promise.DURABLE),
    "a table vanishes": ("table", {"error": "not_found"}, 404, Promise.FRESH),
    "the latest is stale": ("prefix", rows(7), 200, Promise.FRESH),
    "another instant is read": ("old lookup", rows(4, A1, B1), 200, Promise.FRESH),
    "the header names another instant": ("lookup", rows(7) | {"header_instant": 6}, 200, Promise.FRESH),
    "a straggler is missing": ("prefix", rows(8), 200, Promise.EXACT),
    "a superseded row is returned": ("lookup", rows(7, A1), 200, Promise.EXACT),
    "an old instant lacks a row": ("old lookup", rows(3, A1), 200, Promise.EXACT),
    "null matches a prefix": ("prefix", rows(8, HELD, C1), 200, Promise.EXACT),
    "a value is changed": ("prefix", rows(8, ["d", 0, "E2", 5, "d1"]), 200, Promise.EXACT),
    "a count includes the upper bound": ("count", {"instant": 8, "count": 2}, 200, Promise.EXACT),
    "verify finds a difference": ("verify", {"instant": 8, "exact": False}, 200, Promise.EXACT),
    "a chosen column is of a dead row": ("stamps", rows(3, *stamps(A2, B1)), 200, Promise.EXACT),
    "a column is returned unasked": ("stamps", rows(3, A1, B1), 200, Promise.EXACT),
    "an instant changes its order": ("stamps", rows(3, *stamps(B1, A1)), 200, Promise.ONE_ORDER),
    "an added column vanishes": ("listing", table(11, "i") | {"columns": []}, 200, Promise.COLUMNS_STAY),
    "an instant expires early": ("old lookup", {"error": "expired"}, 410, Promise.RETENTION),
    "an expired instant is read": ("expired", rows(3, A1, B1, C1), 200, Promise.RETENTION),
    "a scan stands in for the index": (
        "prefix",
        rows(8, HELD) | {"stats": {"files_scanned": 2}},
        200,
        Promise.INDEX_ANSWERS,
    ),
    "a building index answers": ("early lookup", rows(4, A1, B1), 200, Promise.ONLY_READY_SERVES),
    "a failed index answers": ("failed lookup", rows(10), 200, Promise.ONLY_READY_SERVES),
    "a ready index is not ready": ("lookup", {"error": "not_ready"}, 409, Promise.ONLY_READY_SERVES),
    "a failed index becomes ready": ("still failed", status("ready", 3), 200, Promise.STATES_ARE_FINAL),
    "a failed index builds again": ("still failed", status("building", 0), 200, Promise.STATES_ARE_FINAL),
    "a ready index builds again": ("still ready", status("building", 3), 200, Promise.STATES_ARE_FINAL),
    "a build fails with no cause": ("more progress", status("failed", 3), 200, Promise.STATES_ARE_FINAL),
    "an index vanishes": ("still ready", {"error": "not_found"}, 404, Promise.STATES_ARE_FINAL),
    "progress is lost": ("more progress", status("building", 1), 200, Promise.DURABLE_PROGRESS),
    "a creation collides with itself": ("plan j", {"error": "exists"}, 409, Promise.HONEST_ERRORS),
    "an object is gone": ("scan", {"error": "damaged"}, 500, Promise.HONEST_ERRORS),
    "a known instant is called invalid": ("old lookup", {"error": "invalid"}, 400, Promise.HONEST_ERRORS),
    "a broken reply looks complete": ("scan", {"malformed": '{"rows": ['}, 200, Promise.HONEST_ERRORS),
    "a fresh part is refused": ("doubt", {"error": "refused"}, 409, Promise.HONEST_ERRORS),
    "a server never recovers": ("last scan", {}, 0, Promise.RECOVERS),
}


def fall_after_an_expiry() -> Sample:
    sample = Sample()
    sample.doctor("more progress", status("building", 1))
    for call in sample.calls.values():
        if call.start > sample.calls["progress"].end and call.reply.get("oldest_instant") == 1:
            call.reply["oldest_instant"] = 2
    return sample


def with_an_index_on_a_list() -> Sample:
    sample = with_all_columns()
    sample.calls["plan"].request |= {"columns": ["parcels[].barcode"], "include": ["stamp"]}
    return sample


def with_all_columns() -> Sample:
    sample = Sample()
    for call in sample.calls.values():
        for body in (call.request, call.reply):
            if "rows" in body and body.get("kind") != "deletes":
                body["rows"] = [row + [None] * len(ADDED_TYPES) for row in body["rows"]]
    return sample


class JudgeTest(unittest.TestCase):
    def assert_passes(self, sample: Sample) -> None:
        verdict = sample.verdict()
        self.assertTrue(verdict.passed, verdict.text())

    def test_a_sound_record_passes(self) -> None:
        self.assert_passes(Sample())

    def test_each_doctored_record_breaks_its_promise(self) -> None:
        for wrong, (label, reply, status_code, promise) in DOCTORED.items():
            with self.subTest(wrong):
                sample = Sample()
                sample.doctor(label, reply, status_code)
                verdict = sample.verdict()
                self.assertIn(promise, verdict.violations, verdict.text())
                self.assertFalse(verdict.passed)

    def test_every_promise_has_a_doctored_record(self) -> None:
        self.assertEqual(set(Promise), {promise for *_, promise in DOCTORED.values()})

    def test_a_covered_lookup_fetches_nothing_and_ascends(self) -> None:
        sample = Sample()
        sample.calls["plan"].request = {"name": "i", "columns": ["postcode"], "include": ["stamp"]}
        sample.calls["prefix"].request = {"from": "E", "columns": ["postcode", "stamp"]}
        low, high = ([None, None, row[2], None, row[4]] for row in (HELD, A3))
        sample.doctor("prefix", rows(8, low, high))
        self.assert_passes(sample)
        sample.doctor("prefix", rows(8, high, low))
        self.assertIn(Promise.ONE_ORDER, sample.verdict().violations)
        sample.doctor("prefix", rows(8, low, high) | {"stats": {"files_scanned": 0, "data_reads": 1}})
        self.assertIn(Promise.INDEX_ANSWERS, sample.verdict().violations)

    def test_a_read_that_names_no_instant_is_not_expired_however_slow_it_is(self) -> None:
        sample = Sample()
        sample.add("slow", "scan", {}, {"error": "expired"}, {}, 410)
        sample.calls["slow"].end += 86400
        self.assertIn(Promise.RETENTION, sample.verdict().violations)

    def test_progress_may_not_fall_across_a_purge(self) -> None:
        sample = fall_after_an_expiry()
        low = sample.calls["more progress"]
        sample.add("purge", "clean", {"purge": True}, {"instant": 4, "oldest_instant": 2})
        sample.calls["purge"].start, sample.calls["purge"].end = low.start - 0.2, low.start - 0.1
        self.assertIn(Promise.DURABLE_PROGRESS, sample.verdict().violations)

    def test_one_question_to_an_index_on_a_list_has_one_order(self) -> None:
        for prefix, judged in (("E", True), ("E1", False)):
            sample = with_an_index_on_a_list()
            asked = {"at": 3, "columns": ["stamp"], "order": "index"}
            sample.calls["old lookup"].request = asked | {"prefix": "E"}
            sample.calls["stamps"].request = asked | {"prefix": prefix}
            sample.doctor("stamps", rows(3, *stamps(B1, A1)))
            self.assertEqual(Promise.ONE_ORDER in sample.verdict().violations, judged)

    def test_a_covered_lookup_of_null_elements_fetches_no_row(self) -> None:
        for fetches in (0, 1):
            sample = with_an_index_on_a_list()
            sample.calls["stamps"].request = {"is_null": True, "at": 3, "columns": ["stamp"]}
            sample.doctor("stamps", rows(3) | {"stats": {"files_scanned": 0, "data_reads": fetches}})
            self.assertEqual(Promise.INDEX_ANSWERS in sample.verdict().violations, fetches > 0)

    def test_a_commit_that_wipes_a_value_is_noticed(self) -> None:
        for weight, spelt_out in ((None, False), (1.5, False), (1.5, True)):
            sample = with_all_columns()
            held = sample.calls["upload held"].request["rows"][0]
            sample.upload("narrow", [list(held)])
            held[len(HELD)] = weight
            sample.upload("again", sample.calls["upload narrow"].request["rows"])
            if spelt_out:
                again = sample.calls["upload again"].request
                again["columns"] = [*again["columns"], "weight"]
            sample.commit("lost", "r7", ["narrow"], {"error": "unavailable"}, 503)
            sample.commit("wipe", "r7", ["again"], {"instant": 99})
            self.assertEqual("wiped values" in str(sample.verdict().violations), weight is not None and not spelt_out)

    def test_only_a_file_that_would_wipe_a_value_is_refused(self) -> None:
        for weight, honest in ((1.5, True), (None, False)):
            sample = with_all_columns()
            sample.upload("file", [list(sample.calls["upload held"].request["rows"][0])])
            sample.calls["upload held"].request["rows"][0][len(HELD)] = weight
            refusal = {"error": "invalid", "message": "The input lacks the columns [weight]"}
            sample.add("wipe", "commit", {"request_id": "r7", "files": ["file"], "upsert": True}, refusal, {}, 400)
            self.assertEqual(Promise.HONEST_ERRORS not in sample.verdict().violations, honest)

    def test_a_value_that_is_gone_or_was_never_committed_is_no_ground_for_a_refusal(self) -> None:
        for fate in ("live", "replaced", "replaced in doubt", "refused"):
            sample = with_all_columns()
            for part in ("file", "nulls"):
                sample.upload(part, [list(sample.calls["upload held"].request["rows"][0])])
            sample.calls["upload nulls"].request["columns"] = sample.calls["upload held"].request["columns"]
            sample.calls["upload held"].request["rows"][0][len(HELD)] = 1.5
            if fate == "refused":
                sample.doctor("held", {"error": "refused"}, 409)
            elif fate != "live":
                sample.commit("nulls", "r8", ["nulls"], {"instant": 99}, 200 if fate == "replaced" else 503)
            refusal = {"error": "invalid", "message": "The input lacks the columns [weight]"}
            sample.add("wipe", "commit", {"request_id": "r7", "files": ["file"], "upsert": True}, refusal, {}, 400)
            blamed = "lacks the columns" in str(sample.verdict().violations)
            self.assertEqual(blamed, fate in ("replaced", "refused"), fate)

    def test_a_refusal_is_judged_by_the_parts_of_its_own_try(self) -> None:
        for first, refused, honest in ("wide", "narrow", True), ("narrow", "wide", False):
            sample = with_all_columns()
            for part in (first, refused):
                sample.upload(part, [list(sample.calls["upload held"].request["rows"][0])])
            sample.calls["upload wide"].request["columns"] = [*sample.calls["upload held"].request["columns"], "weight"]
            sample.calls["upload held"].request["rows"][0][len(HELD)] = 1.5
            sample.commit("first try", "r7", [first], {}, 0)
            refusal = {"error": "invalid", "message": "The input lacks the columns [weight]"}
            sample.commit("second try", "r7", [refused], refusal, 400)
            with self.subTest(refused):
                self.assertEqual("lacks the columns" not in str(sample.verdict().violations), honest)

    def test_nulls_in_a_try_that_cannot_have_committed_excuse_no_wipe(self) -> None:
        sample = with_all_columns()
        held = sample.calls["upload held"].request["rows"][0]
        sample.upload("narrow", [list(held)])
        sample.upload("late", [list(held)])
        sample.calls["upload late"].request["columns"] = [*sample.calls["upload narrow"].request["columns"], "weight"]
        held[len(HELD)] = 1.5
        sample.commit("wipe", "r7", ["narrow"], {"instant": 99})
        sample.commit("late", "r7", ["late"], {"instant": 99})
        self.assertIn("wiped values", str(sample.verdict().violations))

    def test_only_a_repeat_of_a_commit_that_would_wipe_is_refused_as_rejected_before(self) -> None:
        for weight, repeats, honest in ((1.5, True, True), (1.5, False, False), (None, True, False)):
            sample = with_all_columns()
            sample.upload("file", [list(sample.calls["upload held"].request["rows"][0])])
            sample.calls["upload held"].request["rows"][0][len(HELD)] = weight
            request = {"request_id": "r7", "files": ["file"], "upsert": True}
            if repeats:
                sample.add("lost", "commit", request, {"error": "unavailable"}, {}, 503)
            sample.add("again", "commit", request, {"error": "invalid", "message": "It was rejected before"}, {}, 400)
            self.assertEqual(Promise.HONEST_ERRORS not in sample.verdict().violations, honest)

    def test_an_unknown_commit_may_appear_whole(self) -> None:
        sample = Sample()
        sample.doctor("last scan", rows(13, A3, C1, HELD, DOUBT1, DOUBT2))
        self.assert_passes(sample)

    def test_only_a_first_import_keeps_its_duplicate_keys(self) -> None:
        sample = Sample()
        sample.calls["upload first"].request["rows"] = [A1, A2, B1, C1]
        sample.calls["first"].request = {"request_id": "r1", "files": ["first"]}
        sample.doctor("old lookup", rows(3, A1, A2, B1))
        sample.doctor("stamps", rows(3, *stamps(A1, A2, B1)))
        self.assert_passes(sample)
        sample.calls["first"].request["upsert"] = True
        self.assertIn(Promise.EXACT, sample.verdict().violations)

    def test_a_read_may_miss_a_commit_that_overlaps_it(self) -> None:
        sample = Sample()
        sample.doctor("prefix", rows(7))
        sample.calls["held"].end = sample.calls["prefix"].start + 0.1
        self.assert_passes(sample)

    def test_a_record_that_leaves_a_promise_untested_does_not_pass(self) -> None:
        sample = Sample()
        del sample.calls["prefix"]
        self.assertFalse(sample.verdict().passed)

    def test_a_dropped_table_must_not_be_found(self) -> None:
        sample = Sample()
        sample.add("drop", "drop_table", {}, {})
        sample.add("ghost", "table", {}, table(13))
        self.assertIn(Promise.DROPS_ARE_FINAL, sample.verdict().violations)

    def test_a_lookup_is_invalid_only_if_another_index_took_the_name_while_it_waited(self) -> None:
        sample = Sample()
        sample.add("slow", "lookup", {"equals": "E1"}, {"error": "invalid"}, READY, 400)
        sample.add("drop", "drop", {}, status("ready", 3), READY)
        reuse = {"name": "i", "columns": ["depot"]}
        sample.add("reuse", "create_index", reuse, status("building", 0, 14), READY | {"build": 2})
        self.assertIn(Promise.HONEST_ERRORS, sample.verdict().violations)
        sample.calls["slow"].end = sample.calls["reuse"].end
        self.assert_passes(sample)

    def test_no_index_may_come_back_even_if_the_network_delayed_an_unguarded_creation(self) -> None:
        sample = Sample()
        sample.add("drop", "drop", {}, status("ready", 3), READY)
        sample.doctor("listing", table(11, "i", "j"))
        sample.doctor("plan j", {}, 0)
        sample.faults.append(Fault("freeze", 0, 99, ["s"]))
        self.assertIn(Promise.DROPS_ARE_FINAL, sample.verdict().violations)
        sample.faults.append(Fault("partition-from-everyone", 0, 99, ["s"], delays_clients=True))
        self.assertIn(Promise.DROPS_ARE_FINAL, sample.verdict().violations)

    def test_no_limit_may_come_back_even_if_the_network_delayed_an_unguarded_one(self) -> None:
        sample = Sample()
        sample.add("late", "limit", {"max_rows_per_second": 10}, {}, ABORTED, 0)
        sample.doctor("limited", LOWER_LIMIT)
        sample.faults.append(Fault("freeze", 0, 99, ["s"]))
        self.assertIn(Promise.LIMITS_STAY, sample.verdict().violations)
        sample.faults.append(Fault("partition-from-everyone", 0, 99, ["s"], delays_clients=True))
        self.assertIn(Promise.LIMITS_STAY, sample.verdict().violations)

    def test_reads_from_peers_add_up_over_restarts(self) -> None:
        sample = Sample()
        for pid, total in (1, 5), (1, 7), (2, 3):
            sample.add(f"stats {total}", "stats", {}, {"name": "w", "pid": pid, "bytes_from_peers": total})
        self.assertEqual({"w": 10}, sample.verdict().figures["bytes_from_peers"])

    def test_the_retention_runs_from_when_an_instant_was_last_the_latest(self) -> None:
        sample = Sample()
        sample.calls["create"].request["retain_seconds"] = sample.calls["expired"].end - sample.calls["unknown"].start
        self.assert_passes(sample)
        sample.calls["second"].end = sample.calls["repeat"].end = sample.calls["refused"].end
        sample.calls["reused part"].kind = "table"
        sample.doctor("reused part", table(3))
        self.assertEqual([Promise.RETENTION], list(sample.verdict().violations))

    def test_times_may_be_off_only_as_far_as_a_fault_moved_a_clock(self) -> None:
        for clock_seconds, passes in (2, False), (3, True):
            sample = Sample()
            sample.doctor("timeline", events(event(3, 9, "r1"), *EVENTS[1:]))
            sample.faults.append(Fault("clock-jump", 1, 2, ["s"], clock_seconds))
            self.assertEqual(passes, sample.verdict().passed)

    def test_an_index_with_no_debt_must_answer_at_the_first_try(self) -> None:
        sample = Sample()
        sample.doctor("prefix", {"error": "unavailable"}, 503)
        self.assertEqual([Promise.RECOVERS], list(sample.verdict().violations))

    def test_a_plan_copies_the_rows_of_its_lookup_and_meets_no_bug(self) -> None:
        for reply, status_code, broken in (
            ({"copied_rows": 2}, 200, []),
            ({"copied_rows": 3}, 200, [Promise.EXACT]),
            ({"error": "InternalServerError"}, 500, [Promise.HONEST_ERRORS]),
        ):
            sample = Sample()
            sample.add("rows", "plan", {}, reply, {"at": 3, "rows": 2}, status_code)
            self.assertEqual(broken, list(sample.verdict().violations))

    def test_a_level_never_falls_and_must_rise_once_it_is_released(self) -> None:
        for first, last, released, broken in (
            (5, 6, True, []),
            (6, 5, False, [Promise.LEVEL_RISES]),
            (5, 5, True, [Promise.LEVEL_RISES]),
        ):
            sample = Sample()
            sample.calls["table"].reply["feature_level"] = first
            sample.calls["listing"].reply["feature_level"] = last
            sample.faults += [Fault(LEVEL_RELEASED, 1, 2, ["s"])] * released
            self.assertEqual(broken, list(sample.verdict().violations))

    def test_a_level_is_no_ground_for_a_refusal_once_the_nodes_have_had_time_to_agree(self) -> None:
        refusal = {"error": "refused", "message": "This needs feature level 6"}
        for faults, broken in (
            ([(LEVEL_RELEASED, 1, 95)], []),
            ([(LEVEL_RELEASED, 1, 2), ("freeze", 5, 95)], []),
            ([(LEVEL_RELEASED, 1, 2), ("freeze", 20, 95)], [Promise.HONEST_ERRORS]),
            ([(LEVEL_RELEASED, 1, 2)], [Promise.HONEST_ERRORS]),
            ([], [Promise.HONEST_ERRORS]),
        ):
            sample = Sample()
            sample.calls["listing"].reply["feature_level"] = 6
            sample.add("ranked", "create_table", sample.calls["create"].request | {"latest_by": None}, refusal, {}, 409)
            sample.calls["ranked"].start, sample.calls["ranked"].end = 100, 101
            sample.faults += [Fault(kind, start, end, ["s"]) for kind, start, end in faults]
            self.assertEqual(broken, list(sample.verdict().violations))

    def test_a_node_that_exits_by_itself_is_a_violation(self) -> None:
        sample = Sample()
        sample.faults.append(Fault("exited-unasked", 1, 1, ["s"]))
        self.assertIn(Promise.RECOVERS, sample.verdict().violations)

    def test_the_pause_runs_from_the_fault_to_the_next_new_commit(self) -> None:
        sample = Sample()
        sample.faults += [Fault("freeze", 10, 14, ["s"]), Fault("kill", 18, 19, ["a follower"])]
        self.assertEqual(
            {"freeze": {"count": 1, "median": 3.5, "max": 3.5}}, sample.verdict().figures["commit_pause_seconds"]
        )
