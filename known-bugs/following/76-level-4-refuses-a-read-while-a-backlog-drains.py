"""Below feature level 5, a read gets `unavailable` after 10 s, though a slow worker is getting through the table's backlog.

The script writes the log itself. Release 0.5.0 makes the table at level 4, or with --control at 5, and this release opens it.
"""
# Fixed.

import json
import signal
import threading
import time

from rig import CONTROL, attempt, run
from rig.nodes import tag

SCHEMA = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}


def case(site):
    def commit(version, *actions):
        (log / f"{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))

    def commit_nothing(versions):
        worker.process.send_signal(signal.SIGSTOP)
        server.process.send_signal(signal.SIGSTOP)
        for version in versions:
            commit(version, {"commitInfo": {}})
        server.process.send_signal(signal.SIGCONT)

    def starve():
        while True:
            worker.process.send_signal(signal.SIGCONT)
            time.sleep(0.03)
            worker.process.send_signal(signal.SIGSTOP)
            time.sleep(0.5)

    file, log = site.put("t/a.parquet", {"id": [1]}), site.lake / "t/_delta_log"
    log.mkdir()
    commit(0, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
           {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(SCHEMA),
                         "partitionColumns": [], "configuration": {}}},
           {"add": {"path": file.name, "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 1, "dataChange": True}})
    old = site.node(f"--feature-level={5 if CONTROL else 4}", release="ef6a044d")
    old.insist("POST", "/v1/follows", {"table": "t", "delta": log.parent.as_uri()}, headers=tag())
    old.stop()
    server, worker = (site.node(role=role) for role in ("server", "worker"))
    server.insist("GET", "/v1/tables/t/rows")
    commit_nothing(range(1, 4000))
    threading.Thread(target=starve, daemon=True).start()
    got = attempt(lambda: server.call("GET", "/v1/tables/t/rows", timeout=600)["rows"])
    return got == [{"id": 1}], f"expected the row 1, got {got}"


run(case)
