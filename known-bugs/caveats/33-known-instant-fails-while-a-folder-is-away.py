"""While a main store that is a folder is away, a lookup that allows a lag fails though it has just been answered 20 times.

A count goes on. --control keeps the store.
"""

# Fixed.

import time

from kit import write
from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.index("t", "id", "id")
    instant = write(node, "t", {"id": [1]})
    seen = node.seen("t")
    for _ in range(20):
        assert node.lookup("t", "id", equals=1, at=instant, max_lag_ms=60_000) == [{"id": 1}]
    if not CONTROL:
        site.store.rename(site.folder / "away")
        site.store.mkdir()
    time.sleep(3)
    got = attempt(lambda: node.lookup("t", "id", seen, equals=1, at=instant, max_lag_ms=60_000))
    return got == [{"id": 1}], f"expected the row 1 from the caches, got {got}"


run(case)
