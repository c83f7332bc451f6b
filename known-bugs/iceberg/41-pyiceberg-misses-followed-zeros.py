"""PyIceberg's `x IN (0.0, 5.0)` misses a followed file of only zeros that pyarrow wrote. --control adds another value."""

from pyiceberg.exceptions import BadRequestError
from rig import CONTROL, run
from rig.engines import Spark, pyiceberg_table


def case(site):
    node = site.node()
    spark = Spark(node)
    spark.sql("CREATE TABLE lake.db.t (id long, x double)")
    file = site.put("old/a.parquet", {"id": [1, 2, 3], "x": [0.0, 0.0, 3.0 if CONTROL else 0.0]})
    spark.sql(f"CALL lake.system.add_files('db.t', '`parquet`.`{file.parent}`')")
    node.cli("follow", "t", "lake.db.t")
    try:
        got = sorted(pyiceberg_table(node, "t").scan("x IN (0.0, 5.0)").to_arrow()["id"].to_pylist())
    except BadRequestError:
        return not CONTROL, "got an error"
    wanted = [1, 2] if CONTROL else [1, 2, 3]
    return got == wanted, f"expected ids {wanted} or an error, got {got}"


run(case)
