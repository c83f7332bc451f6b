"""`clean --purge` and `unerased` name each map of pages as "no object of Tidemark's: delete it yourself", so no purge of such a table ends clean.

The table has never had a deleted row. With over 1,000 mapped files these entries fill the reply, and push out the holders that follow them,
such as released originals. --control makes no map.
"""

# Fixed.

import uuid

from rig import CONTROL, run


def case(site):
    node = site.node()
    node.create("t", {"note": "string"})
    node.import_file("t", site.put("a.parquet", {"note": [uuid.uuid4().hex for _ in range(300_000)]}))
    if not CONTROL:
        node.cli("map", "t")
    left = node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=node.seen("t"))["left"]
    return not left, f"expected a purge to leave nothing, got {left}"


run(case)
