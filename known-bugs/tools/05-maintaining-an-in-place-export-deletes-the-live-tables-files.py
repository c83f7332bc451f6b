"""An imported table is exported with --in-place. As the manual allows, the export gets gc.enabled=true, since nobody has imported it.

Spark's usual maintenance of the export then deletes the files of the live table. The control exports a copy.
"""
# Fixed.

from kit import start, tried
from rig import CONTROL, run
from rig.engines import Spark
from rig.nodes import ROOT


def case(site):
    node = start(site)
    for n in range(2):
        site.put(f"orders/{n}.parquet", {"id": [2 * n, 2 * n + 1]})
    node.cli("import", "t", site.lake / "orders")
    said = node.cli("export", "t", site.lake / "db/out", *([] if CONTROL else ["--in-place"]))
    manual = next(line for line in (ROOT / "docs/tables.md").read_text().splitlines() if line.startswith("`tidemark export"))
    if not CONTROL and ("gc.enabled" in said or "if you want to maintain it and nobody has imported it." not in manual):
        return True, "the advice has changed, so read it"
    spark = Spark(node)
    spark.sql("ALTER TABLE lake.db.out SET TBLPROPERTIES ('gc.enabled'='true')")
    spark.sql("CALL lake.system.rewrite_data_files(table => 'db.out', options => map('rewrite-all', 'true'))")
    spark.sql("CALL lake.system.expire_snapshots(table => 'db.out', older_than => TIMESTAMP '2100-01-01 00:00:00')")
    left = sorted(file.name for file in (site.lake / "orders").glob("*.parquet"))
    node.stop()
    rows = tried(lambda: sorted(row["id"] for row in node.start().rows("t")))
    return rows == [0, 1, 2, 3], f"expected the live table's four rows. Its folder has {left}, and a scan gives {rows}"


run(case)
