"""Release 0.1.0 imports 01:00 in two units, and 0.3.0 compacts the files. --control leaves the compaction out."""

import pyarrow as pa
from opskit import CONTROL, ROOT, attempt, run


def case(site):
    node = site.node("node", home=site.release("64c9290")).start()
    for key, unit, hour in ((1, "us", 3_600_000_000), (3, "ns", 3_600_000_000_000)):
        site.put(f"times/{unit}.parquet", pa.table({"id": [key, key + 1], "at": pa.array([hour, hour], pa.time64(unit))}))
    node.create("t", key="id", id="long", at="long")
    node.commit("t", files=[file.as_uri() for file in site.lake.glob("times/*")])
    node.stop()
    if not CONTROL:
        node.home = site.release("cea0cacc")
        node.start().write("t", [{"id": 2}, {"id": 4}], "deletes")
        node.post("t", "compact", {"purge": True})
        node.post("t", "clean", {"retain_seconds": 0})
        node.stop()
    node.home = ROOT
    node.start()
    got = attempt(lambda: sorted({row["at"] for row in node.rows("t")}))
    return isinstance(got, str) or len(got) == 1, f"Expected one number for 01:00, or an error; got {got}"


run(case)
