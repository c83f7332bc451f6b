"""Spark's INSERT ... REPLACE WHERE on a Delta table keeps a row that its SELECT finds through an index, if the log has false bounds
for the file.

--control gives true bounds.
"""
# Fixed.

import json

from rig import CONTROL, run
from rig.engines import Spark


def case(site):
    node, folder = site.node(), site.lake / "delta"
    spark, table = Spark(node, connector=True), f"delta.`{folder}`"
    spark.sql(f"CREATE TABLE {table} USING delta AS SELECT id, concat('X', id) depot FROM range(100, 20000)")
    file = site.put("delta/added.parquet", {"id": [1, 2], "depot": ["EDI", "YRK"]})
    stats = {"numRecords": 2, "minValues": {"depot": "EDI"}, "maxValues": {"depot": "YRK" if CONTROL else "EDI"}, "nullCount": {"depot": 0}}
    added = {"path": file.name, "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 1, "dataChange": True}
    (folder / f"_delta_log/{1:020}.json").write_text(json.dumps({"add": added | {"stats": json.dumps(stats)}}) + "\n")
    node.insist("POST", "/v1/follows", {"table": "t", "delta": folder.as_uri()})
    node.index("t", "depot", "depot")
    spark.sql("SET spark.tidemark.require-index=true")
    assert len(spark.sql(f"SELECT id FROM {table} WHERE depot = 'YRK'")) == 1
    spark.sql(f"INSERT INTO {table} REPLACE WHERE depot = 'YRK' SELECT 3, 'YRK'")
    got = sorted(row["id"] for row in node.lookup("t", "depot", equals="YRK"))
    return got == [3], f"expected only the new row 3, got {got}"


run(case)
