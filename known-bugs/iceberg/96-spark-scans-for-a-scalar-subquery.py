"""Spark scans a followed table for some scalar subqueries of one row, so they fail under require-index.

--control has a subquery of literals, with the column's own type.
"""

from rig import CONTROL, attempt, run
from rig.engines import Spark

UNHELPED = ["(SELECT max(x) FROM lake.db.small)", "(SELECT max(x) FROM VALUES (4) v(x))", "(SELECT max(x) FROM VALUES (3L) v(x)) + 1"]


def case(site):
    node = site.node()
    spark = Spark(node, connector=True)
    spark.sql("CREATE TABLE lake.db.big USING iceberg AS SELECT id FROM range(100000)")
    spark.sql("CREATE TABLE lake.db.small USING iceberg AS SELECT 4L x")
    node.insist("POST", "/v1/follows", {"table": "big", "catalog": "lake", "source": "db.big"})
    node.index("big", "id", "id")
    spark.sql("SET spark.tidemark.require-index=true")
    expected = spark.sql("SELECT id FROM lake.db.big WHERE id = 4")
    got = [attempt(lambda value=value: spark.sql(f"SELECT id FROM lake.db.big WHERE id = {value}"))
           for value in (["(SELECT max(x) FROM VALUES (4L) v(x))"] if CONTROL else UNHELPED)]
    return all(rows == expected for rows in got), f"expected {expected} each time, got {got}"


run(case)
