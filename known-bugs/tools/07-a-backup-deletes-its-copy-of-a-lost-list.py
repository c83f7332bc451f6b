"""The store loses a list of released files, which `unerased` says to restore. The next backup succeeds, and deletes its own sound copy.

The control loses nothing.
"""
# Fixed.

from kit import back_up, clean, compact, start, trial, tried
from rig import CONTROL, run


def case(site):
    node, place = start(site), site.folder / "backups/b"
    site.put("t/a.parquet", {"id": [1, 2]})
    node.cli("import", "t", site.lake / "t", "--key=id")
    node.write("t", {"id": [1]}, "deletes")
    compact(node, "t", True)
    clean(node, "t", True)
    back_up(node, place)
    (held,) = place.glob("tables/*/released/*")
    if not CONTROL:
        (site.store / held.relative_to(place)).unlink()
    second = tried(lambda: {name: value for name, value in back_up(node, place).items() if name.endswith("objects")})
    node.stop()
    left = [holder["reason"] for holder in trial(site, place).insist("GET", "/v1/tables/t/unerased?only=imported")["left"]]
    return held.exists(), f"expected the backup to keep its list. The second run gave {second}, the list exists: {held.exists()}, and a trial names {left}"


run(case)
