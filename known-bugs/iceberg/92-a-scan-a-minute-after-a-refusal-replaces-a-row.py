"""Two statements choose one snapshot, and a rival commits their key. One is refused. The other scans a minute later, and replaces the row.

The script takes Spark's steps with Iceberg Java. With --control the second scans at once.
"""
# Fixed.

import time

from rig import CONTROL, attempt, run
from rig.engines import Steps


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "status": "string"}, key=["id"])
    node.write("t", {"id": [1], "status": ["old"]})
    session = Steps(node, {})
    session.take("choose")
    node.write("t", {"id": [7], "status": ["delivered"]})
    session.take("refresh")
    session.take("scan")
    assert "(id=7)" in str(attempt(lambda: session.take("append", 7)))
    time.sleep(0 if CONTROL else 61)
    session.take("scan")
    outcome = attempt(lambda: session.take("append", 7))
    got = {row["id"]: row["status"] for row in node.rows("t")}
    return got[7] == "delivered", f"expected the acknowledged 7: 'delivered' to stay, got {got} after {outcome or 'success'}"


run(case)
