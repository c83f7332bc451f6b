"""After an upgrade on S3, a followed table never reaches feature level 6. Meanwhile its earlier versions are said to have differed from the source.

--control has a folder for its store.
"""
# Fixed.

import json
import time

from rig import CONTROL, attempt, run
from rig.s3 import Minio

SCHEMA = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}
VERSIONS = 30


def case(site):
    def commit(version, *actions):
        size = site.put(f"t/{version}.parquet", {"id": [version]}).stat().st_size
        add = {"add": {"path": f"{version}.parquet", "partitionValues": {}, "size": size, "modificationTime": 1, "dataChange": True}}
        (log / f"{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in (*actions, add)))

    log = site.lake / "t/_delta_log"
    log.mkdir(parents=True)
    commit(0, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
           {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(SCHEMA),
                         "partitionColumns": [], "configuration": {}}})
    node = site.node(release="ef6a044d", s3=None if CONTROL else Minio(site).direct())
    node.insist("POST", "/v1/follows", {"table": "t", "delta": log.parent.as_uri()})
    for version in range(1, VERSIONS):
        commit(version)
    assert len(node.rows("t")) == VERSIONS
    node.upgraded()

    alarms, end = set(), time.monotonic() + 30
    while True:
        level = node.insist("GET", "/v1/tables/t")["feature_level"]
        first = attempt(lambda: node.rows("t", snapshot_id=0))
        alarms |= {first} if "differed" in str(first) else set()
        if (right := level >= 6 and first == [{"id": 0}]) or time.monotonic() > end:
            return right and not alarms, f"expected level 6, the first version and no false alarm, got {level}, {first} and {alarms or 'none'}"


run(case)
