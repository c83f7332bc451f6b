"""A compacted file is lost from a store that is still in use. `repair` only names it, though its inputs are retained. --control loses nothing."""

from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    for row in range(4):
        node.write("t", {"id": [row]})
    node.cli("compact", "t")
    node.stop()
    outputs = list(site.store.glob("tables/*/work/*.parquet"))
    assert outputs
    for file in [] if CONTROL else outputs:
        file.unlink()
    attempt(lambda: node.start().cli("repair", "t"))
    got = attempt(lambda: sorted(row["id"] for row in node.rows("t")))
    return got == [0, 1, 2, 3], f"expected four rows after the repair, got {got}"


run(case)
