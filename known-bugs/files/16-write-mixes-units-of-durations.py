"""Every row lasts one second, but `write` neither checks nor records a duration's unit. --control writes all in nanoseconds."""
import datetime
import pyarrow as pa
from cluster import CONTROL, run


def case(cluster):
    def put(name, unit):
        return cluster.put(name, {"took": pa.array([datetime.timedelta(seconds=1)], pa.duration("ns" if CONTROL else unit))})
    ns, us = put("ns/a.parquet", "ns"), put("us/a.parquet", "us")
    cluster.cli("import", "import_then_write", ns.parent)
    cluster.attempt("write", "import_then_write", us)
    cluster.cli("table", "create", "write_then_import", "--from", ns)
    cluster.cli("write", "write_then_import", ns)
    cluster.attempt("import", "write_then_import", us)
    got = {name: sorted({row["took"] for row in cluster.rows(name)}) for name in ("import_then_write", "write_then_import")}
    return all(values == [10**9] for values in got.values()), "only 1000000000", got


run(case)
