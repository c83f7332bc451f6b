"""Two plans of tables partitioned by a floating-point column that worked in 0.3.0 and now fail.

The control does not widen the column, and has no NaN.
"""

from followed import CONTROL, attempt, main


def case(site):
    spark = site.spark
    spark("CREATE TABLE lake.db.widened (id int, p float) USING iceberg PARTITIONED BY (p)")
    spark("INSERT INTO lake.db.widened VALUES (1, 0.5f), (2, 1f)")
    spark("CREATE TABLE lake.db.nan (id int, p double) USING iceberg PARTITIONED BY (p)")
    spark(f"INSERT INTO lake.db.nan VALUES (1, 0.5d), (2, {'-1d' if CONTROL else 'double(\"nan\")'})")
    if not CONTROL:
        spark("ALTER TABLE lake.db.widened ALTER COLUMN p TYPE double")
    checks = []
    for table, where in (("widened", "p = 0.5d"), ("nan", "p > 0d AND NOT isnan(p)")):
        site.follow(table, f"lake.db.{table}")
        checks.append((f"{where} in {table}", *(attempt(lambda: spark(f"SELECT id FROM {catalog}.{table} WHERE {where}"))
                                                 for catalog in ("lake.db", "tidemark.default"))))
    return checks


main(case)
