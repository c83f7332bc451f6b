"""In a followed table of over 4,096 files, a plan believes fastparquet's false bounds if its manifest begins with another writer's file.

That file's codes are 5, 100 and 7, and its bounds say 5 to 7. --control has ten files.
"""

import pandas as pd
import pyarrow as pa
from kit import follow, sql_lake
from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    files = [site.put(f"{number}.parquet", {"id": [0], "code": [1]}) for number in range(9 if CONTROL else 4100)]
    files.append(site.lake / "false.parquet")
    rows = pd.DataFrame({"id": [1, 2, 3], "code": pd.Categorical([5, 100, 7], categories=[5, 100, 7])})
    rows.to_parquet(files[-1], engine="fastparquet", index=False, stats=True)
    source = sql_lake(site).create_table("db.t", pa.schema([("id", pa.int64()), ("code", pa.int64())]))
    source.add_files([file.as_uri() for file in files])
    node = site.node()
    follow(node)
    got = pyiceberg_table(node, "t").scan("code = 100").to_arrow()["id"].to_pylist()
    return got == [2], f"expected the row 2, got {got}"


run(case)
