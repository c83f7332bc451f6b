"""A deletion by a condition gives `damaged` if its bound is the microsecond of a time with nanoseconds. --control has no such time."""
# Fixed.

from rig import CONTROL, attempt, run
from unreadable import NEAR, table_with_nanoseconds


def case(site):
    node = table_with_nanoseconds(site, 0 if CONTROL else 1)
    got = attempt(lambda: node.insist("POST", "/v1/tables/t/deletes", {"request_id": "1", "column": "at", "equals": NEAR}))
    return isinstance(got, dict), f"expected an instant, got {got}"


run(case)
