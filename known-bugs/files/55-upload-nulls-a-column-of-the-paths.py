"""A program replaces a row with Parquet that lacks the column which the table's files keep in their
paths. The row loses that value in silence. --control has the table's owner forbid that."""

import pyarrow as pa
from rig import CONTROL, attempt, run


def case(site):
    file = site.put("days/day=1/a.parquet", {"id": [1], "status": ["sent"]})
    node = site.node()
    node.cli("import", "t", file.parent.parent, "--key", "id")
    if CONTROL:
        node.cli("table", "input", "t", "--missing-columns", "refuse")
    attempt(lambda: node.write("t", pa.table({"id": [1], "status": ["lost"]})))
    days = [row["day"] for row in node.rows("t")]
    return days == [1], f"expected a refusal or the day 1, got {days}"


run(case)
