"""PyIceberg's `x IN (0.0, 5.0)` misses a followed file of only zeros that pyarrow wrote. --control adds another value."""

from pyiceberg.exceptions import BadRequestError
from rig import CONTROL, Rig, main


def case():
    with Rig(follows=True) as rig:
        rig.sql("CREATE TABLE lake.db.t (id long, x double)")
        file = rig.put("old/a.parquet", {"id": [1, 2, 3], "x": [0.0, 0.0, 3.0 if CONTROL else 0.0]})
        rig.sql(f"CALL lake.system.add_files('db.t', '`parquet`.`{file.parent}`')")
        rig.follow("t", "db.t")
        try:
            got = sorted(rig.catalog().load_table("default.t").scan("x IN (0.0, 5.0)").to_arrow()["id"].to_pylist())
        except BadRequestError:
            return not CONTROL, "got an error"
        wanted = [1, 2] if CONTROL else [1, 2, 3]
        return got == wanted, f"expected ids {wanted} or an error, got {got}"


main(case)
