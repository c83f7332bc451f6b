"""A followed Delta table has a map. A reply in Parquet marks its keys as optional, so PyArrow and pandas refuse it.

--control has a list in place of the map.
"""
# Fixed.

import io
import json

import pyarrow as pa
import pyarrow.parquet as pq

from rig import CONTROL, PARQUET, run

MAP = {"type": "map", "keyType": "string", "valueType": "string", "valueContainsNull": True}
LIST = {"type": "array", "elementType": "string", "containsNull": True}


def case(site):
    rows = pa.table({"attrs": pa.array([["v"]]) if CONTROL else pa.array([[("k", "v")]], pa.map_(pa.string(), pa.string()))})
    file = site.put("delta/a.parquet", rows)
    schema = {"type": "struct", "fields": [{"name": "attrs", "type": LIST if CONTROL else MAP, "nullable": True, "metadata": {}}]}
    actions = [
        {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
        {"metaData": {"id": "00000000-0000-0000-0000-000000000001", "format": {"provider": "parquet", "options": {}},
                      "schemaString": json.dumps(schema), "partitionColumns": [], "configuration": {}}},
        {"add": {"path": file.name, "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 0, "dataChange": True}},
    ]
    log = file.parent / "_delta_log"
    log.mkdir()
    (log / f"{0:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))
    node = site.node()
    node.insist("POST", "/v1/follows", {"table": "t", "delta": file.parent.as_uri()})
    reply = node.insist("GET", "/v1/tables/t/rows", headers={"Accept": PARQUET})
    try:
        got = pq.read_table(io.BytesIO(reply)).to_pylist()
    except pa.ArrowInvalid as error:
        got = f"error {error}"
    return got == rows.to_pylist(), f"expected {rows.to_pylist()}, got {got}"


run(case)
