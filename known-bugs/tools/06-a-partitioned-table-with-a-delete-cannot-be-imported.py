"""Spark's Iceberg table is partitioned by a text of over 16 characters, and has one merge-on-read delete.

Its import fails with "Index 0 out of bounds for length 0". The control has a short text.
"""
# Fixed.

from kit import start, tried
from rig import CONTROL, run
from rig.engines import Spark


def case(site):
    node = start(site)
    spark, depot = Spark(node), "Leeds" if CONTROL else "Newcastle upon Tyne"
    spark.sql("CREATE TABLE lake.db.t (id bigint, depot string) USING iceberg PARTITIONED BY (depot)"
              " TBLPROPERTIES ('write.delete.mode'='merge-on-read', 'gc.enabled'='false')")
    spark.sql(f"INSERT INTO lake.db.t SELECT id, '{depot}' FROM range(0, 3, 1, 1)")
    spark.sql("DELETE FROM lake.db.t WHERE id = 1")
    said = tried(lambda: node.cli("import", "t", site.lake / "db/t"))
    rows = tried(lambda: [row["id"] for row in node.rows("t")])
    return rows == [0, 2], f"expected the ids 0 and 2. The import said {said.strip()!r}"


run(case)
