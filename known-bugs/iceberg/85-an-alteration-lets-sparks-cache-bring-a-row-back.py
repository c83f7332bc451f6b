"""Spark caches a table, and another writer deletes a row. Spark alters the table, or has an unrelated statement refused, and then
rewrites the cached rows. The row comes back.

--control leaves out the statement in between.
"""
# Fixed.

from rig import CONTROL, attempt, run
from rig.engines import Spark

BETWEEN = {"altered": "ALTER TABLE {} SET TBLPROPERTIES ('team' = 'parcels')", "refused": "INSERT INTO {} VALUES (7, 'a'), (7, 'b')"}


def case(site):
    node = site.node()
    spark = Spark(node)
    for option, value in {"": "org.apache.iceberg.spark.SparkCatalog", ".type": "rest", ".uri": node.url + "/iceberg", ".warehouse": "upserts"}.items():
        spark.sql(f"SET spark.sql.catalog.upserting{option}={value}")

    def rows_after(name, statement):
        node.create(name, {"id": "long", "status": "string"}, key=["id"])
        node.write(name, {"id": [1, 2], "status": ["new", "new"]})
        table = f"upserting.default.{name}"
        spark.sql(f"CACHE TABLE {table}")
        node.write(name, {"id": [1]}, kind="deletes")
        if not CONTROL:
            attempt(lambda: spark.sql(statement.format(table)))
        rewrite = f"INSERT INTO {table} SELECT id, 'checked' FROM {table}"
        if "bring back" in str(attempt(lambda: spark.sql(rewrite))):
            spark.sql(f"REFRESH TABLE {table}")
            spark.sql(rewrite)
        return node.rows(name)

    got = {name: rows_after(name, statement) for name, statement in BETWEEN.items()}
    return all(rows == [{"id": 2, "status": "checked"}] for rows in got.values()), f"expected only the row 2, got {got}"


run(case)
