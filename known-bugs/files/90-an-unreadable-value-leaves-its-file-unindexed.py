"""One time with nanoseconds fails the lookups that may match it, and its file stays unindexed even once that row is deleted.

--control has no such time.
"""
# Fixed.

import time

from rig import CONTROL, attempt, run
from unreadable import NEAR, table_with_nanoseconds


def case(site):
    node = table_with_nanoseconds(site, 0 if CONTROL else 1)
    rows = attempt(lambda: node.lookup("t", "at", columns=["id"], **{"from": NEAR, "to": "2023-11-15T00:00:00Z"}))
    node.write("t", {"id": [7]}, "deletes")
    deadline = time.monotonic() + 20
    while (debt := node.call("GET", "/v1/tables/t/indexes/at")["debt_files"]) and time.monotonic() < deadline:
        time.sleep(0.2)
    return rows == [{"id": 7}] and not debt, f"expected the row 7 and later no debt, got {debt} unindexed files and {rows}"


run(case)
