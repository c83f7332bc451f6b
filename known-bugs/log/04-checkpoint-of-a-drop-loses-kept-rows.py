"""A table of 2,100 imported files and some written rows is dropped by an Iceberg client with no purge, so its rows are kept for a day
(docs/http.md, "Repeating a request"). The drop happens to fill the log's 500th slot, so the sequencer writes a checkpoint of the dropped
table. That checkpoint has no pages of files. Once the server has closed the table, a few seconds later, all kept rows are gone for good.
--control: the drop fills an earlier slot."""

# Fixed.

import time

from rig import CONTROL, attempt, run
from rig.log import last_slot

FILES, CHECKPOINT_SLOT = 2100, 500


def case(site):
    def kept_rows():
        return attempt(lambda: len(node.insist("GET", f"/v1/tables/t/dropped/rows?id={table}")["rows"]))

    node = site.node()
    node.create("t", {"id": "long"})
    table = node.call("GET", "/v1/tables/t")["id"]
    drop_slot, written = CHECKPOINT_SLOT - (10 if CONTROL else 0), 0
    files = [site.put(f"{number}.parquet", {"id": [number]}).as_uri() for number in range(FILES)]
    for target in drop_slot - 40, drop_slot - 1:
        while last_slot(site.store, table) < target:
            node.write("t", {"id": [-(written := written + 1)]})
        if files:
            node.commit("t", files=files, **{"import": True})
            files = None
            time.sleep(2)
    node.call("DELETE", "/iceberg/v1/namespaces/default/tables/t?purgeRequested=false")
    assert last_slot(site.store, table) == drop_slot, "a background record came in between"
    assert kept_rows() == FILES + written, kept_rows()
    time.sleep(9)
    later = kept_rows()
    node.stop()
    node.start()
    restarted = kept_rows()
    return later == restarted == FILES + written, f"expected {FILES + written} kept rows, got after 9 s: {later}; after a restart: {restarted}"


run(case)
