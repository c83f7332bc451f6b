"""PyIceberg's filters with an infinite literal. --control uses a finite one."""
import pyarrow as pa
from pyiceberg.expressions import LessThan
from rig import CONTROL, Rig, main

def case():
    with Rig() as rig:
        rig.create("t", {"id": "long", "w": "double"})
        rig.write("t", {"id": [1], "w": [1.0]})
        with rig.catalog().load_table("default.t").update_schema() as u:
            from pyiceberg.types import StringType
            u.add_column("c", StringType())
        rig.write("t", {"id": [2, 3, 4], "w": [1.0] * 3, "c": ["x", "y", None]})
        t = rig.catalog().load_table("default.t")
        print("!= through Tidemark:", t.scan("c != 'x'").to_arrow().to_pylist())
        from pyiceberg.catalog.sql import SqlCatalog
        c = SqlCatalog("p", uri=f"sqlite:///{rig.dir}/c.db", warehouse=f"file://{rig.dir}/w")
        c.create_namespace("d")
        p = c.create_table("d.t", pa.table({"id": [1]}).schema)
        p.append(pa.table({"id": [1]}))
        with p.update_schema() as u:
            u.add_column("c", StringType())
        p.append(pa.table({"id": [2, 3, 4], "c": ["x", "y", None]}))
        print("!= on plain Iceberg:", p.scan("c != 'x'").to_arrow().to_pylist())
        try:
            got = t.scan(LessThan("w", 9.0 if CONTROL else float("inf"))).to_arrow().num_rows
        except Exception as e:
            got = repr(e)[:200]
        return got == 4 or "infinit" in str(got).lower(), f"expected 4 rows or an error that names the cause, got {got}"
main(case)
