"""A server of 0.5.0 follows a Delta table whose partition has a time with no zone, and an upgraded one beside it gives that server's guess of UTC.

With --control the time has a zone, and is read.
"""
# Fixed.

import json

from rig import CONTROL, attempt, run

SCHEMA = {"type": "struct", "fields": [{"name": name, "type": kind, "nullable": True, "metadata": {}}
                                       for name, kind in (("id", "long"), ("seen", "timestamp"), ("day", "date"))]}


def case(site):
    def commit(version, *actions):
        (log / f"{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))

    def add(number, time):
        size = site.put(f"t/{number}.parquet", {"id": [number]}).stat().st_size
        return {"add": {"path": f"{number}.parquet", "partitionValues": {"seen": time, "day": "2026-07-01"}, "size": size, "modificationTime": 1, "dataChange": True}}

    def read(command):
        return attempt(lambda: new.cli(*command.split(), "--format", "csv"))

    first, log = add(1, "2026-07-01T07:00:00Z"), site.lake / "t/_delta_log"
    log.mkdir()
    commit(0, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
           {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(SCHEMA),
                         "partitionColumns": ["seen", "day"], "configuration": {}}}, first)
    old = site.node(release="ef6a044d")
    old.insist("POST", "/v1/follows", {"table": "t", "delta": log.parent.as_uri()})
    old.index("t", "seen", "seen")
    new = site.node(role="server")
    assert len(new.rows("t")) == 1
    commit(1, add(2, "2026-07-01T08:00:00Z" if CONTROL else "2026-07-01 09:00:00"))
    assert len(old.rows("t")) == 2
    got = [read("scan t"), read("lookup t seen 2026-07-01T08:00:00Z")]
    return all(("2,2026-07-01T08" if CONTROL else "--zone") in said for said in got), f"expected no guess, got {got}"


run(case)
