"""Release 0.5.0 at feature level 4 has taken the removal of `depot%3DLHR/a.parquet` for that of `depot=LHR/a.parquet`. The row stays missing after an upgrade.

With --control that release is at level 5.
"""
# Fixed.

import json

from rig import CONTROL, run

SCHEMA = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}


def case(site):
    def commit(version, *actions):
        (log / f"{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))

    file, log = site.put("t/depot=LHR/a.parquet", {"id": [1]}), site.lake / "t/_delta_log"
    log.mkdir()
    commit(0, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
           {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(SCHEMA),
                         "partitionColumns": [], "configuration": {}}},
           {"add": {"path": "depot=LHR/a.parquet", "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 1, "dataChange": True}})
    node = site.node(f"--feature-level={5 if CONTROL else 4}", release="ef6a044d")
    node.insist("POST", "/v1/follows", {"table": "t", "delta": log.parent.as_uri()})
    assert node.rows("t") == [{"id": 1}]
    commit(1, {"remove": {"path": "depot%3DLHR/a.parquet", "deletionTimestamp": 2, "dataChange": True}})
    assert node.rows("t") == ([{"id": 1}] if CONTROL else [])
    node.upgraded()
    got = node.insist("GET", "/v1/tables/t/rows")["rows"]
    return got == [{"id": 1}], f"expected the row 1, got {got}"


run(case)
