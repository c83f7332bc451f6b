"""Spark writes 5.0 and NaN into one file, of a followed table and of our own. PyIceberg asks for NOT x > 2, which NaN meets.
--control: it adds OR id = 1, so that Arrow skips no row group, and leaves that row out afterwards."""

import pyarrow.parquet as pq
from rig import CONTROL, run
from rig.engines import Spark, pyiceberg_table


def case(site):
    node = site.node()
    spark = Spark(node)
    for table in "lake.db.followed", "tm.default.own":
        spark.sql(f"CREATE TABLE {table} (id bigint, x double) USING iceberg")
        spark.sql(f"INSERT INTO {table} SELECT /*+ COALESCE(1) */ * FROM VALUES (1, 5d), (2, double('NaN'))")
    node.insist("POST", "/v1/follows", {"table": "followed", "catalog": "lake", "source": "db.followed"})
    print(pq.read_metadata(next(site.lake.rglob("*.parquet"))).row_group(0).column(1).statistics)
    got = {}
    for table in "followed", "own":
        node.index(table, "id", "id")
        found = pyiceberg_table(node, table).scan("not x > 2 or id = 1" if CONTROL else "not x > 2").to_arrow()
        got[table] = [key for key in found["id"].to_pylist() if key != 1]
    return all(ids == [2] for ids in got.values()), f"expected id 2 from both, got {got}"


run(case)
