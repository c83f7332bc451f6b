"""A Delta table with 2,500 columns needs up to a minute to follow a commit of one row, and as long for each lookup of that row.

Each column is matched against each of the file's fields, by a search in one text that holds all their names. So opening a file costs
the cube of its width, for every read anew. Reads are `unavailable` after each commit, even if they name one column.
--control imports the same files into a table of Tidemark's own, where both take a second or two.
"""

import shutil
import time

from kit import delta_rs, follow
from rig import CONTROL, attempt, run

COLUMNS, LIMIT = 2500, 8
ROW = f"pa.table({{f'feature_{{i}}': [i] for i in range({COLUMNS})}})"


def case(site):
    node, place = site.node(), site.lake / "t"
    delta_rs(f"DeltaTable.create(place, {ROW}.schema)", place)
    if CONTROL:
        node.create("t", {f"feature_{i}": "long" for i in range(COLUMNS)})
    else:
        follow(node, "t", place)
    node.index("t", "first", "feature_0")
    delta_rs(f"write_deltalake(place, {ROW}, mode='append')", place)
    start = time.monotonic()
    if CONTROL:
        node.import_file("t", shutil.copy(next(place.glob("*.parquet")), site.lake / "row.parquet"))
    while (got := attempt(lambda: node.lookup("t", "first", equals=0, columns=["feature_1"]))) != [{"feature_1": 1}]:
        if time.monotonic() - start > 50:
            return False, f"expected the row within {LIMIT} s, got after 50 s {got}"
        time.sleep(0.2)
    followed = time.monotonic()
    status = node.status("POST", "/v1/tables/t/indexes/first/lookup", {"equals": 0}, timeout=50)
    times = followed - start, time.monotonic() - followed
    return max(times) < LIMIT and status == 200, f"expected under {LIMIT} s each, got {times[0]:.1f} s until the row is found and {times[1]:.1f} s for a lookup of all its columns ({status})"


run(case)
