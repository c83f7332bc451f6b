"""A followed table cannot be told its source's new name if the source was renamed before the table rose to feature level 6.

The rise has to look at the source, and `alter` waits for the rise. --control renames the source after it.
"""

import pyarrow as pa
from kit import follow, ids, sql_lake
from rig import CONTROL, attempt, run
from rig.nodes import wait_for


def case(site):
    catalog = sql_lake(site)
    rows = pa.table({"id": [1]})
    catalog.create_table("db.t", rows.schema).append(rows)
    node = site.node(release="ef6a044d")
    follow(node)
    if not CONTROL:
        catalog.rename_table("db.t", "db.renamed")
    node.upgraded()
    if CONTROL:
        wait_for("level 6", lambda: node.call("GET", "/v1/tables/t")["feature_level"] >= 6)
        catalog.rename_table("db.t", "db.renamed")

    for _ in range(3):
        altered = attempt(lambda: node.call("POST", "/v1/tables/t/alter", {"source": "db.renamed"}, headers=node.seen("t")))
        if not isinstance(altered, str):
            return ids(node) == [1], "expected the source's row"
    return False, f"expected one of three attempts to alter the table, got {altered}"


run(case)
