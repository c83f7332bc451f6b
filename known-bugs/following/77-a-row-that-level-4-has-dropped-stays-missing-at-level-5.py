"""Release 0.5.0 has dropped a file at feature level 4 for another spelling of its path, and has itself made the paths exact at level 5. The row stays missing after an upgrade.

With --control that release is at level 5 from the start.
"""
# Fixed.

import json

from rig import CONTROL, run
from rig.nodes import wait_for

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
    node.stop()
    node = site.node("--level-delay-seconds=1", release="ef6a044d")
    wait_for("level 5", lambda: node.insist("GET", "/v1/tables/t")["feature_level"] == 5)
    commit(2, {"commitInfo": {"timestamp": 3, "operation": "nothing"}})
    assert node.rows("t") == ([{"id": 1}] if CONTROL else [])
    node.upgraded()
    statuses = []
    wait_for("a verdict on version 1", lambda: statuses.append(node.status("GET", "/v1/tables/t/rows?snapshot_id=1")) or statuses[-1] != 503)
    past = statuses[-1]
    got = node.insist("GET", "/v1/tables/t/rows")["rows"]
    return (past, got) == (200 if CONTROL else 410, [{"id": 1}]), f"expected the row 1 and no version that lacks it, got {got} and {past}"


run(case)
