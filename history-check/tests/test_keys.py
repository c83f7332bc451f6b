"""The model of index terms."""

import unittest

from historycheck.judge.keys import matching_keys
from historycheck.load.tables import ALL_COLUMNS


def row(**cells):
    return tuple(cells.get(name) for name in ALL_COLUMNS)


class KeysTest(unittest.TestCase):
    def test_functions_apply_to_the_field_and_to_the_question(self) -> None:
        keys = matching_keys({"prefix": "s w"}, ["upper(no_spaces(recipient.postcode))"])
        self.assertEqual(keys(row(recipient=(("postcode", "Sw 1"),))), [("SW1",)])
        self.assertEqual(keys(row(recipient=(("postcode", "N1"),))), [])
        self.assertEqual(keys(row()), [])

    def test_only_elements_match(self) -> None:
        keys = matching_keys({"is_null": True}, ["parcels[].barcode"])
        self.assertEqual(keys(row(parcels=((("barcode", "B"),), (("barcode", None),)))), [(None,)])
        self.assertEqual(keys(row(parcels=())), [])
        self.assertEqual(keys(row()), [])
