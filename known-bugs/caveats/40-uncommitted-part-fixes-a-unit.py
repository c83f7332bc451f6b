"""A part that is never committed fixes the unit of a column of durations, so an empty table refuses the unit that was meant.

The promise is that what did not commit leaves no trace.
--control uploads no such part.
"""

import pyarrow as pa
from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    node.create("t", {"took": "long"})
    if not CONTROL:
        node.part("t", {"took": pa.array([1], pa.duration("s"))})
    got = attempt(lambda: node.write("t", {"took": pa.array([1], pa.duration("ms"))}))
    return got is None, f"expected the first commit to succeed, got {got or 'success'}"


run(case)
