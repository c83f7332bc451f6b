"""The benchmark's last check of a followed table: a fresh lookup, a wait until `debt_files` is 0, and then no lookup may scan a file.

The lookup and the description go to different servers. In the control they go to the same one.
"""

import time

from kit import Delta, describe, outcome, plan
from rig import CONTROL, run
from rig.nodes import tag, wait_for


def case(site):
    servers = [site.node(role="server", heap_mib=512) for _ in range(2)]
    site.node(role="worker", heap_mib=512)
    source = Delta(site, [{"name": "id", "type": "long"}])
    source.commit(source.file({"id": [0]}))
    servers[0].insist("POST", "/v1/follows", {"table": "t", "delta": source.folder.as_uri()}, headers=tag())
    plan(servers[0], {"name": "i", "columns": ["id"]})
    assert outcome(servers[0], "i", 60)["state"] == "ready"
    def lookup(node):
        return node.insist("POST", "/v1/tables/t/indexes/i/lookup", {"equals": source.version - 1})
    rounds, faults, end = 0, 0, time.monotonic() + 40
    while rounds < 30 and time.monotonic() < end:
        reader, other = servers[rounds % 2], servers[1 - rounds % 2]
        source.commit(source.file({"id": [source.version] * 50}))
        assert len(lookup(reader)["rows"]) == 50
        wait_for("no debt", lambda: describe(reader if CONTROL else other, "i")["debt_files"] == 0)
        rounds, faults = rounds + 1, faults + bool(lookup(reader)["stats"]["files_scanned"])
    return not faults, f"in {faults} of {rounds} rounds a lookup scanned a file after `debt_files` was 0"


run(case)
