"""A null that is meant in one element of a JSON list is refused as a wipe if another element lacks that field.

--control names the field in both.
"""

import json

from rig import CONTROL, Site, attempt, run


def case(site: Site) -> tuple[bool, str]:
    node = site.node()
    node.create("t", {"id": "long", "legs": "list<struct<n:long,code:string>>"}, key=["id"])
    first = site.put("a.parquet", {"id": [1], "legs": [[{"n": 1, "code": "A"}, {"n": 2, "code": None}]]})
    node.cli("write", "t", first)
    later = first.with_suffix(".jsonl")
    other = {"n": 2, "code": None} if CONTROL else {"n": 2}
    later.write_text(json.dumps({"id": 1, "legs": [{"n": 1, "code": None}, other]}))
    outcome = attempt(lambda: node.cli("write", "t", later))
    return not outcome.startswith("error"), f"expected a commit, got: {' '.join(outcome.split())}"


run(case)
