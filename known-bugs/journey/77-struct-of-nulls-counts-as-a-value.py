"""A row that leaves out a struct is refused as a wipe, though all the fields of the stored struct are null.

--control stores a null struct.
"""

import pyarrow as pa

from rig import CONTROL, Site, attempt, run


def case(site: Site) -> tuple[bool, str]:
    node = site.node()
    node.create("t", {"id": "long", "to": "struct<code:string>"}, key=["id"])
    stored = pa.array([None if CONTROL else {"code": None}], pa.struct([("code", pa.string())]))
    first = site.put("a.parquet", {"id": [1], "to": stored})
    node.cli("write", "t", first)
    later = first.with_suffix(".jsonl")
    later.write_text('{"id": 1}\n{"id": 2, "to": {"code": "A"}}\n')
    outcome = attempt(lambda: node.cli("write", "t", later))
    return not outcome.startswith("error"), f"expected a commit, got: {' '.join(outcome.split())}"


run(case)
