"""After CACHE TABLE, Spark's insert-only MERGE replaces a row that another writer has committed since.

The MERGE reads Spark's cached rows, so it sends no scan, and the cache's own scan is numbered before the MERGE's mark.
With cache-enabled=false it passes at once. With default settings it is refused with "Run the statement again", and then passes.
There is one thread and no fault. --control runs a SELECT in place of CACHE TABLE.
"""
# Fixed.

from rig import CONTROL, attempt, run
from rig.engines import Spark


def case(site):
    node = site.node()
    spark, got = Spark(node), {}
    for catalog in "tm", "cached":
        table = f"{catalog}.default.{catalog}"
        node.create(catalog, {"id": "long", "status": "string"}, key=["id"])
        node.write(catalog, {"id": [1], "status": ["old"]})
        spark.sql(f"SELECT * FROM {table}" if CONTROL else f"CACHE TABLE {table}")
        node.write(catalog, {"id": [7], "status": ["delivered"]})
        merge = f"MERGE INTO {table} t USING (SELECT 7L id, 'announced' status) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"
        if "Run the statement again" in str(attempt(lambda: spark.sql(merge))):
            attempt(lambda: spark.sql(merge))
        got[catalog] = next(row["status"] for row in node.rows(catalog) if row["id"] == 7)
    return set(got.values()) == {"delivered"}, f"expected the acknowledged 'delivered' to stay in both catalogs, got {got}"


run(case)
