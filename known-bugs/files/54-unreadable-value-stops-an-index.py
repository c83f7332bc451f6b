"""A named file has one INT96 time with nanoseconds, in an indexed column. Lookups of other times then
fail until a purge, even once that row is deleted. --control has no such time."""

import numpy as np
import pyarrow as pa
from rig import CONTROL, attempt, run

ROWS = 400_000


def file(site, name, first, nanoseconds):
    times = np.full(ROWS, 1_700_000_000_000_000_000)
    times[7] += nanoseconds
    columns = {
        "id": np.arange(first, first + ROWS),
        "time": pa.array(times, pa.timestamp("ns", "UTC")),
        "noise": np.random.default_rng(1).random(ROWS),
    }
    return site.put(name, columns, use_deprecated_int96_timestamps=True)


def case(site):
    node = site.node()
    node.cli("import", "t", file(site, "a.parquet", 0, 0), "--key", "id")
    node.cli("index", "create", "t", "time")
    node.commit("t", files=[file(site, "b.parquet", ROWS, 0 if CONTROL else 1).as_uri()])
    node.cli("delete", "t", "--key", ROWS + 7)
    got = attempt(lambda: node.lookup("t", "time", equals="2020-01-01T00:00:00Z"))
    return got == [], f"expected no rows, got {got}"


run(case)
