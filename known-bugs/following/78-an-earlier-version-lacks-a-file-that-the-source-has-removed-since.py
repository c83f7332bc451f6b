"""Release 0.5.0 has dropped a file at feature level 4 for another spelling of its path, and the source has really removed it since. After an upgrade the version between lacks its row.

With --control that release is at level 5, and the version stays readable.
"""
# Fixed.

import json

from rig import CONTROL, run
from rig.nodes import wait_for

SCHEMA = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}


def case(site):
    def commit(version, *actions):
        (log / f"{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))

    def read(version):
        path = f"/v1/tables/t/rows?snapshot_id={version}"
        wait_for(f"a verdict on version {version}", lambda: node.status("GET", path) != 503)
        status = node.status("GET", path)
        return node.insist("GET", path)["rows"] if status == 200 else status

    file, log = site.put("t/depot=LHR/a.parquet", {"id": [1]}), site.lake / "t/_delta_log"
    log.mkdir()
    commit(0, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
           {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(SCHEMA),
                         "partitionColumns": [], "configuration": {}}},
           {"add": {"path": "depot=LHR/a.parquet", "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 1, "dataChange": True}})
    node = site.node(f"--feature-level={5 if CONTROL else 4}", release="ef6a044d")
    node.insist("POST", "/v1/follows", {"table": "t", "delta": log.parent.as_uri()})
    commit(1, {"remove": {"path": "depot%3DLHR/a.parquet", "deletionTimestamp": 2, "dataChange": True}})
    assert node.rows("t") == ([{"id": 1}] if CONTROL else [])
    commit(2, {"remove": {"path": "depot=LHR/a.parquet", "deletionTimestamp": 3, "dataChange": True}})
    assert node.rows("t") == []
    node.upgraded()
    got = [read(version) for version in range(3)]
    return got == [[{"id": 1}], [{"id": 1}] if CONTROL else 410, []], f"expected no version that lacks the row 1, and all others, got {got}"


run(case)
