"""A statement chooses its snapshot, a rival commits its key, and another statement of its session commits.
The first then reads manifests, its report is lost, and it replaces the rival's row.

The script takes Spark's steps with Iceberg Java, behind a proxy that cuts off each report. --control passes them on.
"""
# Fixed.

import time

from kit import relayed
from rig import CONTROL, attempt, run
from rig.engines import Steps


def without_reports(data):
    if b"/metrics HTTP" in data and not CONTROL:
        raise ConnectionResetError
    yield data


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "status": "string"}, key=["id"])
    session = Steps(node, {"warehouse": "manifests", "uri": relayed(node, without_reports) + "/iceberg"})
    session.take("append", 1)
    session.take("choose")
    node.write("t", {"id": [7], "status": ["delivered"]})
    session.take("append", 2)
    session.take("scan")
    time.sleep(2)  # A report goes out in the background.
    outcome = attempt(lambda: session.take("append", 7))
    got = {row["id"]: row["status"] for row in node.rows("t")}
    return got[7] == "delivered", f"expected the acknowledged 7: 'delivered' to stay, got {got} after {outcome or 'success'}"


run(case)
