"""A table that is created from a scan's pretty-printed JSON gets that document's fields as columns. --control leaves it on one line."""

# Fixed.

import json

from rig import CONTROL, attempt, run


def case(site):
    node = site.node(role="server")
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    file = site.folder / "scan.json"
    file.write_text(json.dumps(node.call("GET", "/v1/tables/t/rows"), indent=None if CONTROL else 2, separators=(",", ":")))
    said = attempt(lambda: node.cli("table", "create", "u", "--from", file))
    if said.startswith("error"):
        return not CONTROL, f"got {said}"
    got = [column["name"] for column in node.call("GET", "/v1/tables/u")["columns"]]
    return got == ["id"], f"expected the column id or a refusal, got {got}"


run(case)
