#!/usr/bin/env python3
"""After the runbook's restore, a stream skips commits that were acknowledged after it, and a page token goes on in another history.

With --control the cluster is only restarted.
"""
import warnings

from javakit import java
from opskit import CONTROL, attempt, run
from pyiceberg.catalog import load_catalog


def case(site):
    warnings.simplefilter("ignore")
    node = site.node("node", heap=512).start()
    node.create("t", id="long")
    node.write("t", [{"id": 0}])
    node.stop()
    assert site.sync(site.store, site.folder / "backup").returncode == 0
    node.start()
    for i in range(1, 7):
        node.write("t", [{"id": i}])
    position = load_catalog("t", type="rest", uri=node.url + "/iceberg").load_table("default.t").current_snapshot().snapshot_id
    page = node.get("t", "rows", limit=3)
    node.stop()
    if not CONTROL:
        assert site.sync(site.folder / "backup", site.store).returncode == 0
    node.start()
    later = list(range(101, 111))
    for i in later:
        node.write("t", [{"id": i}])
    rest = attempt(lambda: [row["id"] for row in node.rows("t", after=page["next"])])
    stream = java("Increment.java", node.url, "t", position)[0]
    right = (isinstance(rest, str) or rest == [3, 4, 5, 6]) and stream in ("error", str(later))
    return right, f"Expected the stream to get {later} and the second page [3, 4, 5, 6], or errors; got {stream} and {rest}"


run(case)
