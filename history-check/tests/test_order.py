"""An answer that a limit cuts short must be the start of the whole one."""

import unittest

from sample import A1, A3, B1, HELD, READY, Sample, rows

from historycheck.judge.verdict import Promise
from historycheck.record import Json

MORE = {"next": "n"}


def broken_by(request: Json, reply: Json) -> set[Promise]:
    sample = Sample()
    sample.add("extra", "lookup", request, reply, READY)
    sample.calls["extra"].start = sample.calls["old lookup"].start
    return set(sample.verdict().violations)


class OrderTest(unittest.TestCase):
    def test_a_limit_skips_no_address(self) -> None:
        request = {"equals": "E1", "at": 3, "limit": 1}
        self.assertEqual(broken_by(request, rows(3, A1) | MORE), set())
        self.assertEqual(broken_by(request, rows(3, B1) | MORE), {Promise.ONE_ORDER})

    def test_a_limit_skips_no_value_in_either_direction(self) -> None:
        for descending, first, last in (False, HELD, A3), (True, A3, HELD):
            request = {"from": "A", "at": 8, "limit": 1, "order": "index", "descending": descending}
            self.assertEqual(broken_by(request, rows(8, first) | MORE), set())
            self.assertEqual(broken_by(request, rows(8, last) | MORE), {Promise.ONE_ORDER})
