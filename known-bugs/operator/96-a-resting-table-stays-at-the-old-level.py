"""After an upgrade, a table that rests stays at feature level 5, so what needs level 6 is refused until something wakes it.

--control writes a row first, which wakes it.
"""
# Fixed.

import time

from rig import CONTROL, attempt, run
from rig.nodes import tag


def case(site):
    node = site.node("--set=open_tables=1", "--set=idle_millis=200", release="ef6a044d")
    for table in "updated", "indexed", "altered", "busy":
        node.create(table, {"id": "long", "note": "string"}, key=["id"])
        node.write(table, {"id": [1], "note": ["old"]})
    time.sleep(15)
    node.upgraded()

    requests = {
        "updated": lambda: node.write("updated", {"id": [1], "note": ["new"]}, "updates"),
        "indexed": lambda: node.insist("POST", "/v1/tables/indexed/indexes", {"name": "w", "columns": ["words(note)"]}, headers=tag()),
        "altered": lambda: node.insist("POST", "/v1/tables/altered/alter", {"retain_seconds": 60}, headers=node.seen("altered")),
    }
    if CONTROL:
        for table in requests:
            node.write(table, {"id": [2], "note": ["other"]})
    for _ in range(4):
        time.sleep(5)
        refused = {table: got for table, request in requests.items() if isinstance(got := attempt(request), str)}
        requests = {table: requests[table] for table in refused}
    return not refused, f"expected each request to work within 20 s of the cluster's rise, got {refused or 'that'}"


run(case)
