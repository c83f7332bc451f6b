"""An incremental read by Iceberg Java misses -0.0 for `x >= 0`, as it does on a plain Iceberg table. --control stores +0.0."""
# Ported from sql/07. It also reads a plain table of the same rows, which does not change the verdict.

from pathlib import Path

from rig import CONTROL, run
from rig.engines import Spark, java


def case(site):
    node, zero = site.node(), 0.0 if CONTROL else -0.0
    node.create("t", {"id": "long", "x": "double"})
    node.write("t", {"id": [0], "x": [-1.0]})
    node.write("t", {"id": [1, 2, 3], "x": [zero, 5.0, -5.0]})
    spark = Spark(node)
    spark.sql("CREATE TABLE lake.db.t USING iceberg AS SELECT * FROM tm.default.t WHERE id = 0")
    spark.sql("INSERT INTO lake.db.t SELECT * FROM tm.default.t WHERE id > 0")
    said = java(node, Path(__file__).parent / "Incremental.java", node.url, site.lake / "db/t").communicate()[0]
    got, plain = (line.removeprefix("READ ") for line in said.splitlines() if line.startswith("READ "))
    return got == "[1, 2]" or (got == "error" and not CONTROL), f"expected [1, 2] or an error, got {got}; the plain table gave {plain}"


run(case)
