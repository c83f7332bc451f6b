"""A table whose row 7 has a time with nanoseconds."""

import numpy as np
import pyarrow as pa

ROWS, NEAR = 400_000, "2023-11-14T22:13:20Z"


def table_with_nanoseconds(site, nanoseconds, int96=True):
    """The file is too large to be checked as it commits. Row 7 lies that far after NEAR, and the others a day later."""
    node = site.node()
    node.create("t", {"id": "long", "at": "timestamptz", "noise": "double"}, key=["id"])
    node.index("t", "at", "at")
    times = np.full(ROWS, 1_700_086_400 * 10**9)
    times[7] = 1_700_000_000 * 10**9 + nanoseconds
    if not int96:
        times[0] = 0  # The bounds of such a column are checked, so row 7 must not be the least.
    columns = {"id": np.arange(ROWS), "at": pa.array(times, pa.timestamp("ns", "UTC")), "noise": np.random.default_rng(1).random(ROWS)}
    node.import_file("t", site.put("a.parquet", columns, use_deprecated_int96_timestamps=int96))
    return node
