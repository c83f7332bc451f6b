"""PyIceberg filters a followed, partitioned table by x IN (0, 5) every second, each time with a new catalog object. One file has
only zeros, so the plan gives it a delete file as a guard. --control: that file has 5 instead."""

import time

from rig import CONTROL, run
from rig.engines import Spark, pyiceberg_table


def case(site):
    node = site.node()
    spark = Spark(node)
    spark.sql("CREATE TABLE lake.db.t (id bigint, p string, x double) USING iceberg PARTITIONED BY (p)")
    spark.sql(f"INSERT INTO lake.db.t VALUES (1, 'a', {5 if CONTROL else 0}), (2, 'b', 1)")
    node.insist("POST", "/v1/follows", {"table": "t", "catalog": "lake", "source": "db.t"})
    node.index("t", "id", "id")
    got = []
    for _ in range(25):
        try:
            got.append(len(pyiceberg_table(node, "t").scan("x in (0.0, 5.0)").to_arrow()))
        except FileNotFoundError:
            got.append("missing")
        time.sleep(1)
    return set(got) == {1}, f"expected 1 row each time, got {got}"


run(case)
