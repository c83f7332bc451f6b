"""Only a node that may still be old is excused for refusing a new feature."""

import unittest

from historycheck.judge.levels import without_refusals_by_old_nodes
from historycheck.record import LEVEL_RELEASED, OLD_RELEASE, Call, Fault

DESCENDING = {"descending": True}


def is_excused(server: str, start: float, began_old: bool = True) -> bool:
    understood = Call("lookup", "t", "new", 1, 2, DESCENDING, 200, {})
    refusal = Call("lookup", "t", server, start, start + 1, DESCENDING, 400, {"message": "Unknown field 'descending'"})
    faults = [Fault(OLD_RELEASE, 0, 0, [])] * began_old + [Fault(LEVEL_RELEASED, 9, 10, [])]
    return refusal not in without_refusals_by_old_nodes([understood, refusal], faults, 3600)


class OldNodesTest(unittest.TestCase):
    def test_a_server_that_has_understood_a_new_field_is_not_old(self) -> None:
        self.assertTrue(is_excused("old", 5))
        self.assertFalse(is_excused("new", 5))

    def test_none_is_old_if_the_level_was_only_held_down(self) -> None:
        self.assertFalse(is_excused("old", 5, began_old=False))

    def test_none_is_old_after_the_last_restart_whatever_the_clocks_say(self) -> None:
        self.assertFalse(is_excused("old", 11))
