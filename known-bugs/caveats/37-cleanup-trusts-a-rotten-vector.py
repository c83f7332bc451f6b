"""A new deletion vector and its twin have the right length and wrong bytes. Cleanup deletes the sound vector that they replace.

The earlier delete is then recorded nowhere, and giving the vector up brings its row back too. A compaction's output is read back
first, and a vector is not. --control leaves the twin sound.
"""

# Fixed.

from kit import ids
from rig import CONTROL, attempt, run


def case(site):
    def delete(row):
        return node.insist("POST", "/v1/tables/t/deletes", {"request_id": str(row), "column": "id", "equals": row})["instant"]

    node = site.node()
    node.create("t", {"id": "long"})
    node.import_file("t", site.put("a.parquet", {"id": range(1000)}))
    first = delete(1)
    earlier = set(site.store.rglob("[!.]*.vectors*"))
    delete(2)
    for file in set(site.store.rglob("[!.]*.vectors*")) - earlier:
        if not (CONTROL and file.name.endswith(".twin")):
            file.write_bytes(bytes(file.stat().st_size))
    print("clean:", attempt(lambda: node.insist("POST", "/v1/tables/t/clean", {"retain_seconds": 0}, headers=node.seen("t"))))
    node.stop()
    node.start()
    got = [attempt(lambda: len(ids(node))), attempt(lambda: len(ids(node, at=first)))]
    return got[0] == 998 or got[1] == 999, f"expected 998 rows, or the 999 of the last sound instant, got {got}"


run(case)
