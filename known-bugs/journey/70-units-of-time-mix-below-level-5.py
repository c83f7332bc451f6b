"""Below feature level 5, a declared `long` takes timestamps as nanoseconds beside epoch milliseconds.

Release 0.5.0 imports the first file at level 4, or with --control at 5. This release must refuse the second.
"""
# Fixed.

import pyarrow as pa

from rig import CONTROL, Site, attempt, run

MILLIS = 1_798_761_600_000


def case(site: Site) -> tuple[bool, str]:
    node = site.node(f"--feature-level={5 if CONTROL else 4}", release="ef6a044d")
    node.create("t", {"at": "long"})
    times = site.put("times.parquet", {"at": pa.array([MILLIS * 1_000_000], pa.timestamp("ns"))})
    node.cli("import", "t", site.put("millis.parquet", {"at": [MILLIS]}, write_statistics=False))
    node.upgraded()
    outcome = attempt(lambda: node.cli("import", "t", times))
    got = {row["at"] for row in node.rows("t")}
    return len(got) == 1, f"expected one value for one time, got {sorted(got)} after: {' '.join(outcome.split())}"


run(case)
