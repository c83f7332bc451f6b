"""In a large import, a 64-bit timestamp with nanoseconds fails the lookups that may match it. --control has no such time."""

from rig import CONTROL, attempt, run
from unreadable import NEAR, table_with_nanoseconds


def case(site):
    node = table_with_nanoseconds(site, 0 if CONTROL else 1, int96=False)
    rows = attempt(lambda: node.lookup("t", "at", columns=["id"], **{"from": NEAR, "to": "2023-11-15T00:00:00Z"}))
    return rows == [{"id": 7}], f"expected the row 7, got {rows}"


run(case)
