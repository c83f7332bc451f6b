"""`tidemark lookup --values-from pairs.csv` passes over a misspelt last column, and gives rows that match no line of the file.

--control spells it rightly.
"""

import json

from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    node.create("parcels", {"id": "long", "depot": "string", "postcode": "string"}, key=["id"])
    node.write("parcels", {"id": [1, 2, 3, 4], "depot": ["LHR", "LHR", "LHR", "MAN"], "postcode": ["A1", "B2", "C3", "A1"]})
    node.index("parcels", "place", "depot", "postcode")
    (site.folder / "pairs.csv").write_text("depot,postcode\nLHR,A1\n" if CONTROL else "depot,postcod\nLHR,A1\n")
    said = attempt(lambda: node.cli("lookup", "parcels", "place", "--values-from", site.folder / "pairs.csv", "--format=jsonl"))
    if said.startswith("error") and not CONTROL:
        return True, f"it was refused: {said}"
    got = [json.loads(line)["id"] for line in said.splitlines()]
    return got == [1], f"expected the row [1], got {got}"


run(case)
