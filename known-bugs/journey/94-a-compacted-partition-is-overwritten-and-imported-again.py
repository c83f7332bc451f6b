"""A partition is overwritten after a compaction has copied its rows, and the next import adds the new rows beside the old.

With --control nothing is compacted, and the import is refused.
"""
# Fixed.

from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    old = site.put("t/day=1/a.parquet", {"id": [1]})
    site.put("t/day=2/a.parquet", {"id": [2]})
    node.cli("import", "t", site.lake / "t")
    if not CONTROL:
        node.cli("compact", "t")
    old.rename(old.with_name("b.parquet"))
    said = attempt(lambda: node.cli("import", "t", site.lake / "t"))
    if said.startswith("error"):
        return "day=1/a.parquet" in said, f"expected the refusal to name the missing file, got {said}"
    got = sorted(row["id"] for row in node.rows("t"))
    return got == [1, 2], f"expected a refusal or each row once, got {got}"


run(case)
