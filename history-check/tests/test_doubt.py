"""A commit that nobody was told of counts from the instant at which the timeline shows it."""

import unittest

from sample import A3, C1, DOUBT1, DOUBT2, EVENTS, HELD, Sample, event, events, rows

from historycheck.judge.verdict import Promise

LATER = ["f", 0, "W", 7, "f2"]


def broken_by(*last_rows: object) -> set[Promise]:
    sample = Sample()
    del sample.calls["scan"], sample.calls["last scan"]
    sample.upload("later", [LATER])
    sample.commit("later", "r7", ["later"], {"instant": 13})
    sample.add("whole timeline", "timeline", {}, events(*EVENTS, event(12, 44, "r6")))
    sample.add("last scan", "scan", {}, rows(14, A3, C1, HELD, *last_rows), {"final": True})
    return set(sample.verdict().violations)


class DoubtTest(unittest.TestCase):
    def test_a_later_commit_replaces_its_row(self) -> None:
        self.assertEqual(broken_by(LATER, DOUBT2), set())
        self.assertEqual(broken_by(DOUBT1, DOUBT2), {Promise.DURABLE})

    def test_it_cannot_be_absent(self) -> None:
        self.assertEqual(broken_by(LATER), {Promise.DURABLE})
