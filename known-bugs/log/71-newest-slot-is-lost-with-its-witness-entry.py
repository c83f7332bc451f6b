"""The newest slot is lost with just its own objects in the witness, and a new server gives the table without that commit.

--control loses only the slot.
"""

from rig import CONTROL, attempt, run


def case(site):
    def objects():
        folders = [site.store / "log" / table / "terms", *([] if CONTROL else [site.store / "witness" / table])]
        return {path for folder in folders for path in folder.rglob("*") if path.is_file()}

    node = site.node(role="server")
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    table = node.call("GET", "/v1/tables/t")["id"]
    earlier = objects()
    node.write("t", {"id": [2]})
    node.kill()
    for lost in objects() - earlier:
        lost.unlink()
    got = attempt(lambda: sorted(row["id"] for row in site.node().insist("GET", "/v1/tables/t/rows")["rows"]))
    return got == [1, 2] or "damaged" in got, f"expected [1, 2] or `damaged`, got {got}"


run(case)
