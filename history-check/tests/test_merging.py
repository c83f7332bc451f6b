"""The model's rules for `latest_by` and updates."""

import unittest
from typing import Any

from historycheck.judge.model import Model
from historycheck.load.tables import COLUMNS


def live(*parts: tuple[str, list[str], tuple[Any, ...]], latest_by: str | None = "seq") -> list[tuple[Any, ...]]:
    model = Model({"key": ["id"], "latest_by": latest_by})
    for kind, columns, row in parts:
        model.apply({"kind": kind, "columns": columns, "rows": [row]}, supersedes=True)
    return [row[1:4] for row in model.select(lambda row: True)]


def row(seq: int, postcode: str = "E1") -> tuple[str, list[str], tuple[Any, ...]]:
    return "rows", COLUMNS, ("a", seq, postcode, 7, "stamp")


def delete(*seq: int) -> tuple[str, list[str], tuple[Any, ...]]:
    return "deletes", ["id", "seq"][: 1 + len(seq)], ("a", *seq)


def update(seq: int, depot: int | None) -> tuple[str, list[str], tuple[Any, ...]]:
    return "updates", ["id", "seq", "depot"], ("a", seq, depot)


class MergingTest(unittest.TestCase):
    def test_the_newest_row_wins_and_the_later_of_a_tie(self) -> None:
        self.assertEqual(live(row(5), row(5, "N1"), row(4)), [(5, "N1", 7)])
        self.assertEqual(live(row(5), row(4), latest_by=None), [(4, "E1", 7)])

    def test_a_timed_delete_spares_newer_rows_and_keeps_older_ones_out(self) -> None:
        self.assertEqual(live(row(5), delete(4)), [(5, "E1", 7)])
        self.assertEqual(live(row(5), delete(5), row(4), update(4, 1)), [])
        self.assertEqual(live(row(5), delete(), row(4)), [(4, "E1", 7)])

    def test_an_update_keeps_other_columns_unless_it_is_older(self) -> None:
        self.assertEqual(live(row(5), update(6, None), update(5, 1)), [(6, "E1", None)])
        self.assertEqual(live(update(6, 1)), [(6, None, 1)])
