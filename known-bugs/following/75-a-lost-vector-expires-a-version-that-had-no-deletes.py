"""All copies of a followed file's deletion vector are lost, and a store is retired. The version before the file's first delete expires too.

The script writes the log itself. --control loses nothing.
"""

import base64
import json
import shutil
import struct
import subprocess

from rig import CONTROL, attempt, run
from rig.nodes import LAUNCHER, tag, wait_for

SCHEMA = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}
FIRST_TWO_ROWS = struct.pack("<IQIIIHHIHH", 1681511377, 1, 0, 12346, 1, 0, 1, 16, 0, 1)


def case(site):
    def commit(version, *actions):
        (log / f"{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))

    file, log, data = site.put("t/a.parquet", {"id": [0, 1, 2]}), site.lake / "t/_delta_log", site.folder / "data"
    log.mkdir()
    entry = {"path": "a.parquet", "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 1, "dataChange": True}
    commit(0, {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors"]}},
           {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(SCHEMA),
                         "partitionColumns": [], "configuration": {}}}, {"add": entry})
    node = site.node(f"--data-store={data}")
    node.insist("POST", "/v1/follows", {"table": "t", "delta": log.parent.as_uri()}, headers=tag())
    vector = {"storageType": "i", "pathOrInlineDv": base64.z85encode(FIRST_TWO_ROWS).decode(), "sizeInBytes": len(FIRST_TWO_ROWS), "cardinality": 2}
    commit(1, {"remove": {"path": "a.parquet", "deletionTimestamp": 2, "dataChange": True}}, {"add": {**entry, "deletionVector": vector}})
    assert node.rows("t") == [{"id": 2}]
    if not CONTROL:
        node.stop()
        shutil.rmtree(data)
        for copy in site.store.rglob("*.vectors*"):
            copy.unlink()
        node.start()
        wait_for("the retirement", lambda: not subprocess.run([LAUNCHER, "retire-store", data, f"--store={site.store}"], capture_output=True).returncode)
    wait_for("the latest version", lambda: attempt(lambda: node.rows("t")) == [{"id": 2}])
    got = attempt(lambda: node.rows("t", snapshot_id=0))
    return got == [{"id": 0}, {"id": 1}, {"id": 2}], f"expected three rows at version 0, got {got}"


run(case)
