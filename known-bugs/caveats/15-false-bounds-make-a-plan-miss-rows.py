"""A plan believes false bounds, so PyIceberg misses a row that a lookup finds, on a followed table.

Stock fastparquet wrote the file, whose codes are 5, 100 and 7 and whose bounds say 5 to 7.
--control writes the file with pyarrow.
"""

import pyarrow as pa
from kit import file_with_false_bounds, follow, sql_lake
from rig import run
from rig.engines import pyiceberg_table


def case(site):
    def read(table):
        scan = pyiceberg_table(node, table).scan("code = 100")
        return {"files": len(list(scan.plan_files())), "ids": scan.to_arrow()["id"].to_pylist()}

    source = sql_lake(site).create_table("db.followed", pa.schema([("id", pa.int64()), ("code", pa.int64())]))
    source.add_files([file_with_false_bounds(site.lake / "followed.parquet").as_uri()])
    node, got = site.node(), {}
    follow(node, "followed")
    got["no index"] = read("followed")
    node.index("followed", "code", "code")
    assert node.lookup("followed", "code", equals=100) == [{"id": 2, "code": 100}]
    got["an index"] = read("followed")
    return all(one["ids"] == [2] for one in got.values()), f"expected the row 2, as from a lookup, got {got}"


run(case)
