"""Spark's changelog with an end and no start is empty once the commits up to that end have expired, as on a plain Iceberg table.

--control lets nothing expire.
"""
# Ported from sql/09. It also reads a plain table of the same commits, which does not change the verdict.

import time

from rig import CONTROL, attempt, run
from rig.engines import Spark


def case(site):
    def write(row):
        node.write("t", {"id": [row]})
        spark.sql(f"INSERT INTO lake.default.t VALUES ({row})")

    def changes(catalog):
        spark.sql(f"CALL {catalog}.system.create_changelog_view(table => 'default.t', changelog_view => 'changes', options => map('end-timestamp', '{end}'))")
        return spark.sql("SELECT id FROM changes")

    node = site.node()
    spark = Spark(node)
    node.create("t", {"id": "long"})
    spark.sql("CREATE TABLE lake.default.t (id bigint) USING iceberg")
    write(1)
    time.sleep(0.5)
    end = int(time.time() * 1000)
    time.sleep(0.5)
    write(2)
    write(3)
    if not CONTROL:
        node.cli("clean", "t", "--retain=0s")
        spark.sql("CALL lake.system.expire_snapshots(table => 'default.t', older_than => TIMESTAMP '2100-01-01 00:00:00')")
    got, plain = attempt(lambda: changes("tm")), attempt(lambda: changes("lake"))
    return got == [["1"]] or (isinstance(got, str) and not CONTROL), f"expected the row 1 or an error, got {got}; the plain table gave {plain}"


run(case)
