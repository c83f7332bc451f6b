"""Release 0.1.0 imports 01:00 in nanoseconds, and 0.3.0 takes an upload of it. --control uploads to this release, which refuses."""

import pyarrow as pa
from opskit import CONTROL, ROOT, attempt, run


def one_oclock(key):
    return pa.table({"id": [key], "at": pa.array([3_600_000_000_000], pa.time64("ns"))})


def case(site):
    node = site.node("node", home=site.release("64c9290")).start()
    node.create("t", id="long", at="long")
    node.commit("t", files=[site.put("a.parquet", one_oclock(1)).as_uri()])
    node.stop()
    node.home = ROOT if CONTROL else site.release("cea0cacc")
    attempt(lambda: node.start().write("t", one_oclock(2)))
    node.stop()
    node.home = ROOT
    node.start()
    got = attempt(lambda: sorted({row["at"] for row in node.rows("t")}))
    return isinstance(got, str) or len(got) == 1, f"Expected one number for 01:00, or an error; got {got}"


run(case)
