"""After a compaction, one partition's original is deleted on purpose, and another partition's is renamed.

The first partition is imported with `--accept-missing`, which accepts the renamed file too. An import of the second then adds
its rows again, where release 0.6.0 refused it. In the control the file is renamed after the acceptance.
"""
# Fixed.

from rig import CONTROL, Site, attempt, run


def case(site: Site) -> tuple[bool, str]:
    deleted, renamed = site.put("t/day=1/a.parquet", {"id": [1]}), site.put("t/day=2/a.parquet", {"id": [2]})
    node = site.node()
    node.cli("import", "t", site.lake / "t")
    node.cli("compact", "t")
    node.cli("clean", "t", "--retain", "0s")
    deleted.unlink()
    if not CONTROL:
        renamed.rename(renamed.with_name("b.parquet"))
    attempt(lambda: node.cli("import", "t", site.put("t/day=1/new.parquet", {"id": [3]}).parent, "--accept-missing"))
    if CONTROL:
        renamed.rename(renamed.with_name("b.parquet"))
    said = attempt(lambda: node.cli("import", "t", renamed.parent))
    got = sorted(row["id"] for row in node.rows("t"))
    return got.count(2) == 1, f"expected the id 2 once, got {got}. The import said: {said.strip()[:400]!r}"


run(case)
