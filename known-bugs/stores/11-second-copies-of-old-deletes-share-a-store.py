"""After the upgrade from 0.4.0, `repair` gives old records of deletes a second copy, and puts about half of those in the same store as the first.

With that data store lost and retired, a table whose data files are all intact cannot be read, and giving the objects up brings
deleted rows back.
--control lets this release write the deletes.
"""

# Fixed.

import re
import shutil
import subprocess

from rig import CONTROL, attempt, run
from rig.nodes import LAUNCHER, wait_for

TABLES = [f"t{number}" for number in range(24)]


def ids(node, table):
    return sorted(row["id"] for row in node.insist("GET", f"/v1/tables/{table}/rows")["rows"])


def case(site):
    def stored(pattern):
        return [path for store in (site.store, data) for path in store.glob(f"tables/*/{pattern}")]

    data = site.folder / "data"
    node = site.node(f"--data-store={data}", "--level-delay-seconds=1", "--set=upkeep_millis=1000", "--set=open_tables=99",
                     release=None if CONTROL else "aa378e61")
    for table in TABLES:
        node.create(table, {"id": "long"}, key=["id"], retain_seconds=1)
        node.import_file(table, site.put(f"{table}.parquet", {"id": range(10)}))
        node.write(table, {"id": [7]}, "deletes")
    wait_for("the deletes to be settled", lambda: not stored("uploads/**/*.part"), 100)
    node.upgraded()
    for table in TABLES:
        node.insist("POST", f"/v1/tables/{table}/repair", {})
    twins = stored("work/**/*.twin")
    together = [twin for twin in twins if twin.with_suffix("").exists()]
    assert len(twins) >= len(TABLES), twins

    node.stop()
    shutil.rmtree(data)
    subprocess.run([LAUNCHER, "retire-store", data, "--store", site.store], check=True, capture_output=True)
    node.start()
    right = [0, 1, 2, 3, 4, 5, 6, 8, 9]
    unreadable = [table for table in TABLES if attempt(lambda: ids(node, table)) != right]
    revived = []
    for table in unreadable:
        said = attempt(lambda: node.insist("POST", f"/v1/tables/{table}/repair", {}))
        print(table, said)
        if lost := re.findall(r"tables/\S+\.(?:vectors|deaths)\b", str(said)):
            node.insist("POST", f"/v1/tables/{table}/repair", {"give_up": lost[:1]}, headers=node.seen(table))
        if 7 in ids(node, table):
            revived.append(table)
    return not together and not unreadable, (
        f"expected all {len(twins)} second copies in another store than the first, and {len(TABLES)} whole tables after the loss of one store;"
        f" got {len(together)} beside the first, {len(unreadable)} unreadable tables, and the deleted row back in {len(revived)} after giving up")


run(case)
