"""A covering index stays ready but fails its lookups and counts for good once an included column has become a variant.

The variant is left out of the table's columns, so the index treats it as dropped and keeps its place in the entries. But a Delta file
is bound with all its fields, so that place is read from the new files with the old type. They are never indexed, and each covered
lookup gets 500 `damaged`, though it names only another column. The same happens if the struct around an included field becomes text.
--control drops the column.
"""

import time

from kit import DeltaSpark, follow
from rig import CONTROL, attempt, run
from rig.nodes import wait_for


def case(site):
    node, place = site.node(), site.lake / "t"
    spark = DeltaSpark(node)
    spark.sql("CREATE TABLE $ USING delta AS SELECT 1 id, '{}' body", place)
    follow(node, "t", place)
    node.insist("POST", "/v1/tables/t/indexes", {"name": "id", "columns": ["id"], "include": ["body"]})
    wait_for("the index", lambda: node.insist("GET", "/v1/tables/t/indexes/id")["state"] == "ready")
    spark.sql("REPLACE TABLE $ USING delta AS SELECT 2 id" + ("" if CONTROL else ", parse_json('{}') body"), place)
    deadline = time.monotonic() + 20
    while (got := attempt(lambda: node.lookup("t", "id", equals=2, columns=["id"]))) != [{"id": 2}] and time.monotonic() < deadline:
        time.sleep(0.5)
    index = node.call("GET", "/v1/tables/t/indexes/id")
    return got == [{"id": 2}], f"expected the new row, got {got} from a {index['state']} index with {index['debt_files']} files of debt"


run(case)
