"""A folder is refused for the type of a column with no value, if that file has no statistics.

--control writes statistics.
"""
# Fixed.

import pyarrow as pa

from rig import CONTROL, Site, attempt, run


def case(site: Site) -> tuple[bool, str]:
    node = site.node()
    site.put("days/a.parquet", {"id": [1], "note": ["late"]})
    blank = site.put("days/b.parquet", {"id": [2], "note": pa.array([None], pa.float64())}, write_statistics=CONTROL)
    outcome = attempt(lambda: node.cli("import", "t", blank.parent))
    return not outcome.startswith("error"), f"expected an import, got: {' '.join(outcome.split())}"


run(case)
