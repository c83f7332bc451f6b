"""A declared `long` takes timestamps as nanoseconds beside epoch milliseconds, if the latter's file has no statistics.

--control writes statistics, and the second file is refused.
"""

import pyarrow as pa

from rig import CONTROL, attempt, run

MILLIS = 1_798_761_600_000


def case(site):
    node = site.node()
    node.create("t", {"at": "long"})
    times = site.put("times.parquet", {"at": pa.array([MILLIS * 1_000_000], pa.timestamp("ns"))})
    millis = site.put("millis.parquet", {"at": [MILLIS]}, write_statistics=CONTROL)
    node.cli("import", "t", times)
    outcome = attempt(lambda: node.cli("import", "t", millis))
    got = {row["at"] for row in node.rows("t")}
    return len(got) == 1, f"expected one value for one time, got {sorted(got)} after: {' '.join(outcome.split())}"


run(case)
