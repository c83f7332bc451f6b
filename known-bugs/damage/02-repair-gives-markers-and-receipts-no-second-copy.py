"""Markers of latest_by deletes, and runs of request ids, never get a lost copy back, though `repair` says that all is well.

One data store is lost and retired, and each table is repaired. Later another is. Vectors and the delete log survive that,
since the first repair wrote their twins again. Markers and request ids do not, and commits then get 503. That breaks F6 and S6.
The setting only makes such runs sooner. The control loses only the first store.
"""
# Fixed.

import shutil
import subprocess
import uuid

from rig import CONTROL, attempt, run
from rig.nodes import LAUNCHER

TABLES = [f"t{number}" for number in range(6)]


def case(site):
    data = [site.folder / "data1", site.folder / "data2"]
    node = site.node(*(f"--data-store={store}" for store in data), "--set=receipts_per_run=64")
    for table in TABLES:
        node.create(table, {"id": "long", "at": "long"}, key=["id"], latest_by="at", retain_seconds=0)
        node.import_file(table, site.put(f"{table}.parquet", {"id": range(70_000), "at": [1] * 70_000}))
        for start in range(0, 450, 10):
            node.write(table, {"id": range(start, start + 10), "at": [10] * 10}, "deletes")
        node.insist("POST", f"/v1/tables/{table}/compact", {})
        node.insist("POST", f"/v1/tables/{table}/clean", {})

    def alone():
        names = {path.name for store in (site.store, *data) for path in store.glob("tables/*/*/[!.]*")}
        single = [name.removesuffix(".twin").rsplit(".")[-1] for name in names if (name[:-5] if name.endswith(".twin") else name + ".twin") not in names]
        return {kind: single.count(kind) for kind in ("vectors", "deaths", "markers", "requests")}

    print("With one copy at the start:", alone())
    for store in data[:1] if CONTROL else data:
        node.stop()
        shutil.rmtree(store)
        subprocess.run([LAUNCHER, "retire-store", store, "--store", site.store], check=True, capture_output=True)
        node.start()
        said = [attempt(lambda: node.insist("POST", f"/v1/tables/{table}/repair", {})) for table in TABLES]
        print(f"Without {store.name}, repair complained of {sum(isinstance(s, str) for s in said)} tables. With one copy after it:", alone())
    stuck = {}
    for table in TABLES:
        assert len(node.rows(table)) == 70_000 - 450
        commit = {"request_id": uuid.uuid4().hex, "parts": [node.part(table, {"id": range(450), "at": [5] * 450})]}
        if isinstance(got := attempt(lambda: node.call("POST", f"/v1/tables/{table}/commits", commit, timeout=4)), str):
            stuck[table] = got
    return not stuck, f"expected all {len(TABLES)} tables to take a commit, got {len(stuck)} that do not: {list(stuck.values())[:2]}"


run(case)
