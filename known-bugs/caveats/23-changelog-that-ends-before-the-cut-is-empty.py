"""Spark's changelog with an end and no start is empty, with no error, once over 1,100 later commits have been made.

All are retained, and Spark has the table in its cache from another query. --control leaves that query out.
"""
# Fixed.

import time

from rig import CONTROL, attempt, run
from rig.engines import Spark


def case(site):
    def changes():
        spark.sql(f"CALL cached.system.create_changelog_view(table => 'default.t', changelog_view => 'changes', options => map('end-timestamp', '{end}'))")
        return sorted(int(row[0]) for row in spark.sql("SELECT id FROM changes"))

    node = site.node()
    spark = Spark(node)
    node.create("t", {"id": "long"})
    for row in 1, 2:
        node.write("t", {"id": [row]})
    time.sleep(0.5)
    end = int(time.time() * 1000)
    time.sleep(0.5)
    for row in range(1120):
        node.write("t", {"id": [100 + row]})
    if not CONTROL:
        spark.sql("DESCRIBE cached.default.t")
    got = attempt(changes)
    return got == [1, 2] or "warehouse to streams" in got, f"expected [1, 2] or an error, got {got}"


run(case)
