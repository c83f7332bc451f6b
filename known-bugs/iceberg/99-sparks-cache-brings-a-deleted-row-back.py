"""Spark caches a table, another writer deletes a row, and a statement rewrites the cached rows. The row comes back.

--control deletes the row before Spark caches the table.
"""
# Fixed.

from rig import CONTROL, attempt, run
from rig.engines import Spark


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "status": "string"}, key=["id"])
    node.write("t", {"id": [1, 2], "status": ["new", "new"]})
    spark, table = Spark(node), "upserting.default.t"
    for option, value in {"": "org.apache.iceberg.spark.SparkCatalog", ".type": "rest", ".uri": node.url + "/iceberg", ".warehouse": "upserts"}.items():
        spark.sql(f"SET spark.sql.catalog.upserting{option}={value}")
    steps = [lambda: spark.sql(f"CACHE TABLE {table}"), lambda: node.write("t", {"id": [1]}, kind="deletes")]
    for step in reversed(steps) if CONTROL else steps:
        step()
    rewrite = f"INSERT INTO {table} SELECT id, 'checked' FROM {table}"
    if "bring back" in str(attempt(lambda: spark.sql(rewrite))):
        spark.sql(f"REFRESH TABLE {table}")
        spark.sql(rewrite)
    # The commit has emptied the cache, and this query fills it again.
    spark.sql(f"SELECT * FROM {table}")
    first = node.rows("t")
    node.write("t", {"id": [2]}, kind="deletes")
    attempt(lambda: spark.sql(rewrite))
    got = first, node.rows("t")
    return got == ([{"id": 2, "status": "checked"}], []), f"expected the row 2 and then none, got {got}"


run(case)
