"""Once an operator has done without one lost list of replaced imports, the loss of any earlier list with its witness goes unnoticed.

`unerased` then names nothing, while an original holds an erased row. That breaks "an erased row is gone, or its holder is named".
The waiver is named for the highest missing number alone.
--control loses only the earlier list.
"""

from rig import CONTROL, run


def case(site):
    def left():
        return node.insist("GET", "/v1/tables/t/unerased?only=imported")["left"]

    def lists_and_witnesses():
        return {*site.store.glob("tables/*/released/*"), *site.store.glob("witness/@released/*/*")}

    def erase_from(name, ids):
        before = lists_and_witnesses()
        node.commit("t", files=[site.put(name, {"id": ids}).as_uri()])
        node.write("t", {"id": ids[:1]}, "deletes")
        node.insist("POST", "/v1/tables/t/compact", {"purge": True})
        node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=node.seen("t"))
        assert name in str(left())
        return lists_and_witnesses() - before

    node = site.node()
    node.create("t", {"id": "long"}, key=["id"])
    earlier, later = erase_from("first.parquet", [1, 2]), erase_from("second.parquet", [3, 4])
    (site.lake / "second.parquet").unlink()
    if not CONTROL:
        for lost in later:
            lost.unlink()
        (waiver,) = (holder["location"] for holder in left() if "create this object" in holder["advice"])
        (site.store / waiver[waiver.index("witness/"):]).touch()
    assert len(left()) == 1 and "first.parquet" in str(left()), left()
    for lost in earlier:
        lost.unlink()
    return bool(left()), f"expected first.parquet or its lost list to be named, got {left()}"


run(case)
