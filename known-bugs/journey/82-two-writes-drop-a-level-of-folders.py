"""Two writes drop a level of folders that the table has no column for, so one region's row replaces another's.

--control gives both files to one write, which is refused.
"""

# Fixed.

from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "pence": "long", "store": "long"}, key=["id"])
    uk = site.put("t/region=uk/store=8/a.parquet", {"id": [1], "pence": [1]})
    fr = site.put("t/region=fr/store=8/a.parquet", {"id": [1], "pence": [2]})
    if not CONTROL:
        first = attempt(lambda: node.cli("write", "t", uk))
        if first.startswith("error") and "--ignore-folders region" not in first:
            return False, f"expected a write, or a refusal that names the option, got {first}"
    said = attempt(lambda: node.cli("write", "t", *([uk, fr] if CONTROL else [fr])))
    return said.startswith("error") and "region" in said, f"expected the second region to be refused, got {node.rows('t')}"


run(case)
