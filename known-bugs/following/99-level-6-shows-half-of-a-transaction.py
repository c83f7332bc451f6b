"""A source reloads its table in one transaction of many snapshots. While the followed table is at feature level 6, as in an
upgrade, a count with `max_lag_ms` sees only part of the rows. It is a race, so one run can miss it.

--control lets the table have the newest level.
"""
# Fixed.

import threading

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from rig import CONTROL, attempt, run

ROWS = 140


def case(site):
    (site.folder / "lake.properties").write_text(f"type=jdbc\nuri=jdbc:sqlite:{site.folder}/catalog.db\nwarehouse={site.lake}\n")
    catalog = SqlCatalog("lake", uri=f"sqlite:///{site.folder}/catalog.db", warehouse=site.lake.as_uri())
    catalog.create_namespace("db")
    rows = pa.table({"id": range(ROWS)})
    table = catalog.create_table("db.t", rows.schema)
    table.append(rows)
    node = site.node(*([] if CONTROL else ["--feature-level=6"]))
    node.insist("POST", "/v1/follows", {"table": "t", "catalog": "lake", "source": "db.t"})
    node.index("t", "id", "id")
    seen, done = set(), threading.Event()

    def count(**lag):
        return node.insist("POST", "/v1/tables/t/indexes/id/lookup", {"unbounded": True, "count": True, **lag})["count"]

    def read():
        while not done.wait(0.005):
            if isinstance(got := attempt(lambda: count(max_lag_ms=600_000)), int):
                seen.add(got)

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    for _ in range(3):
        with table.transaction() as reload:
            reload.delete("id >= 0")
            for row in range(ROWS):
                reload.append(rows.slice(row, 1))
        seen.add(count())
        if seen != {ROWS}:
            break
    done.set()
    reader.join(60)
    return seen == {ROWS}, f"Expected {ROWS} rows from each count, and got {sorted(seen)}"


run(case)
