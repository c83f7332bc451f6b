"""The judge of deletions by condition allows any instant of matching during the call, and nothing else."""

import unittest

from historycheck.judge.commits import gather_commits
from historycheck.judge.deletions import judge_deletions
from historycheck.judge.order import HighWater
from historycheck.judge.verdict import Verdict
from historycheck.record import Call, Row

BEFORE, EARLY, LATE, OTHER = ("a", 0, "E1"), ("b", 0, "E1"), ("c", 0, "E1"), ("d", 0, "N1")


def passes(*left: Row, postcode: str = "E1", loaded: int = 9) -> bool:
    """Two of the commits run beside the deletion."""
    calls = []
    for instant, rows in enumerate([[BEFORE, OTHER], [EARLY], [LATE]], 1):
        part, time = str(instant), 2 * instant
        content = {"kind": "rows", "columns": ["id", "seq", "postcode"], "rows": rows}
        calls.append(Call("upload", "t", "s", 0, 1, content, 200, {"part": part}))
        request = {"request_id": part, "parts": [part]}
        calls.append(Call("commit", "t", "s", time, time + 1, request, 200, {"instant": instant}))
    deletion = {"request_id": "d", "column": "postcode", "equals": postcode}
    calls.append(Call("delete", "t", "s", 3.5, 8, deletion, 200, {"instant": 9}))
    calls.append(Call("scan", "t", "s", 9, 10, {"at": 9}, 200, {"instant": 9, "rows": list(left)}))
    calls.append(Call("query", "t", "pyiceberg", 9, 10, {}, 200, {"instant": loaded}))
    seen = HighWater((call.reply["instant"], call) for call in calls if "instant" in call.reply)
    verdict = Verdict()
    judge_deletions({"key": ["id"]}, calls, gather_commits(calls), seen, verdict)
    return not verdict.violations


class DeletionsTest(unittest.TestCase):
    def test_any_one_instant_passes(self) -> None:
        self.assertTrue(passes(OTHER) and passes(OTHER, LATE) and passes(OTHER, EARLY, LATE))

    def test_two_instants_fail(self) -> None:
        self.assertFalse(passes(OTHER, EARLY))

    def test_an_earlier_row_must_go(self) -> None:
        self.assertFalse(passes(OTHER, BEFORE, EARLY, LATE))

    def test_another_row_must_stay(self) -> None:
        self.assertFalse(passes(EARLY, LATE))

    def test_a_later_load_has_it_unless_it_matched_nothing(self) -> None:
        self.assertFalse(passes(OTHER, loaded=3))
        self.assertTrue(passes(BEFORE, EARLY, LATE, OTHER, postcode="W2", loaded=3))
