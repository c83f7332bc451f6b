"""Release 461ac376 imports a file, and compacts and forgets it. After an upgrade, the CSV value `007` becomes 7 in a column whose type was a guess.

With --control that release does not forget the file, and the write is refused.
"""
# Fixed.

from rig import CONTROL, attempt, run


def case(site):
    node = site.node(release="461ac376")
    node.cli("import", "t", site.put("a.parquet", {"id": [1, 2], "account": [7, 8]}), "--key", "id")
    node.cli("delete", "t", "--key", 2)
    if not CONTROL:
        node.cli("compact", "t", "--purge")
        node.cli("clean", "t", "--purge", "--retain", "0s")
    node = node.upgraded()
    (site.folder / "b.csv").write_text("id,account\n3,007\n")
    outcome = attempt(lambda: node.cli("write", "t", site.folder / "b.csv"))
    return outcome.startswith("error") and "007" in outcome, f"expected a refusal of 007, got {node.rows('t')}"


run(case)
