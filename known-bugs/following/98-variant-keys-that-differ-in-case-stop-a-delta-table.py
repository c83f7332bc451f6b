"""A file of a Delta table shreds a variant's keys `ID` and `id`, as Spark 4.1 does by itself, and the table cannot be followed.

--control has the keys `DE` and `id`.
"""

import json

import pyarrow as pa

from rig import CONTROL, attempt, run

SCHEMA = {"type": "struct", "fields": [{"name": "body", "type": "variant", "nullable": True, "metadata": {}}]}
FEATURES = ["variantType", "variantShredding"]


def case(site):
    document = {"DE" if CONTROL else "ID": 1, "id": 2}
    metadata = bytes([1, 2, 0, 2, 4]) + "".join(document).encode()
    shredded = pa.struct([("value", pa.binary()), ("typed_value", pa.int64())])
    stored = pa.struct([("metadata", pa.binary()), ("value", pa.binary()), ("typed_value", pa.struct([(key, shredded) for key in document]))])
    body = {"metadata": metadata, "typed_value": {key: {"typed_value": value} for key, value in document.items()}}
    file = site.put("delta/a.parquet", {"body": pa.array([body], stored)})
    actions = [
        {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": FEATURES, "writerFeatures": FEATURES}},
        {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(SCHEMA),
                      "partitionColumns": [], "configuration": {}}},
        {"add": {"path": file.name, "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 0, "dataChange": True}},
    ]
    log = file.parent / "_delta_log"
    log.mkdir()
    (log / f"{0:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))
    node = site.node()

    def read():
        node.insist("POST", "/v1/follows", {"table": "t", "delta": file.parent.as_uri()})
        return [json.loads(row["body"]) for row in node.rows("t")]

    got = attempt(read)
    return got == [document], f"expected {[document]}, got {got}"


run(case)
