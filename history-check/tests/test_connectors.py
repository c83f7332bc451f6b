"""The judge of Spark's queries and the connectors' plans."""

import unittest

from historycheck.judge.connectors import judge_query
from historycheck.judge.source import Source
from historycheck.judge.verdict import Verdict
from historycheck.record import NO_REPLY, Call, Json

MATCH, OTHER, DEAD = ("a", None, "E1"), ("b", None, "N1"), ("c", None, "E1")


def passes(engine: str, reply: Json, status: int = 200) -> bool:
    change = {"operation": "delete", "rows": [MATCH, OTHER], "places": [["f", 0], ["f", 2]]}
    source = Source([Call("source", "t", "", 1, 2, change, 200, {"snapshot_id": 11})])
    verdict = Verdict()
    judge_query(
        Call("query", "t", engine, 3, 4, {"in": ["E1"]}, status, reply, {"column": "postcode"}), source, verdict
    )
    return not verdict.violations


class ConnectorsTest(unittest.TestCase):
    def test_a_plan_may_have_other_live_rows(self) -> None:
        for positions in [0], [0, 2], None:
            self.assertTrue(passes("planner", {"files": {"f": positions}}))

    def test_a_plan_has_each_match_once_and_no_dead_row(self) -> None:
        for files in {}, {"f": [2]}, {"f": [0, 0]}, {"f": [0, 1]}, {"g": None}:
            self.assertFalse(passes("planner", {"files": files}))

    def test_planned_rows_lie_where_they_say(self) -> None:
        self.assertTrue(passes("planner", {"rows": [MATCH], "places": [["f", 0]], "count": 1}))
        self.assertFalse(passes("planner", {"rows": [MATCH], "places": [["f", 2]], "count": 1}))
        self.assertFalse(passes("planner", {"rows": [DEAD], "places": [["f", 0]], "count": 1}))

    def test_a_followed_table_is_known(self) -> None:
        self.assertTrue(passes("planner", {"reason": "unavailable"}))
        self.assertFalse(passes("planner", {"reason": "not_followed"}))

    def test_spark_gets_exactly_the_matches_and_does_not_fail(self) -> None:
        self.assertTrue(passes("spark", {"rows": [MATCH]}))
        self.assertFalse(passes("spark", {"rows": [MATCH, DEAD]}))
        self.assertFalse(passes("spark", {"failure": "unavailable"}, NO_REPLY))
