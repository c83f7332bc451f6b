"""A named file has one INT96 time with nanoseconds, in an indexed column. Lookups of other times then
fail until a purge, even once that row is deleted. --control has no such time."""

import numpy as np
import pyarrow as pa
from cluster import CONTROL, run

ROWS = 400_000


def file(cluster, name, first, nanoseconds):
    times = np.full(ROWS, 1_700_000_000_000_000_000)
    times[7] += nanoseconds
    columns = {
        "id": np.arange(first, first + ROWS),
        "time": pa.array(times, pa.timestamp("ns", "UTC")),
        "noise": np.random.default_rng(1).random(ROWS),
    }
    return cluster.put(name, columns, use_deprecated_int96_timestamps=True)


def case(cluster):
    cluster.cli("import", "t", file(cluster, "a.parquet", 0, 0), "--key", "id")
    cluster.cli("index", "create", "t", "time")
    later = file(cluster, "b.parquet", ROWS, 0 if CONTROL else 1)
    cluster.call("POST", "/v1/tables/t/commits", {"request_id": "later", "files": [later.as_uri()]})
    cluster.cli("delete", "t", "--key", ROWS + 7)
    reply = cluster.request("POST", "/v1/tables/t/indexes/time/lookup", {"equals": "2020-01-01T00:00:00Z"})
    got = len(reply.json()["rows"]) if reply.ok else reply.text
    return got == 0, "no rows", got


run(case)
