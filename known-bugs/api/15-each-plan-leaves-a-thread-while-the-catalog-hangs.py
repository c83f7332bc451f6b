"""While a followed table's catalog hangs, each request to /v1/plans is answered after its `wait_ms` and leaves a thread behind.

Those threads are outside every limit, so four clients give a server 700 in a few seconds, and their number grows with the rate of
plans. They end once the look at the catalog is given up. The promise is that a server has at most 512 lookups and plans in progress.
--control leaves the catalog running.
"""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from kit import ask, start
from rig import CONTROL, Site, run

PLANS = 700


def case(site):
    with closing(Site()) as elsewhere:
        catalog = start(elsewhere, heap_mib=512)
        catalog.create("source", {"id": "long"})
        catalog.write("source", {"id": [1]})
        (site.folder / "rest.properties").write_text(f"type=rest\nuri={catalog.url}/iceberg\nwarehouse=manifests\n")
        node = start(site, f"--catalog=rest={site.folder}/rest.properties", f"--allow={elsewhere.store.as_uri()}")
        node.insist("POST", "/v1/follows", {"table": "t", "catalog": "rest", "source": "default.source"})
        node.index("t", "by_id", "id")
        metadata = catalog.call("GET", "/iceberg/v1/namespaces/default/tables/source")["metadata"]
        plan = {"source": {"format": "iceberg", "id": metadata["table-uuid"], "location": metadata["location"]}, "wait_ms": 20,
                "snapshot_id": metadata["current-snapshot-id"], "filter": {"field": 1, "type": "long", "in": [1]}, "estimate": True}
        before = node.call("GET", "/v1/stats")["threads"]
        if not CONTROL:
            catalog.process.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: ask(node, "POST", "/v1/plans", plan), range(PLANS)))
        more = node.call("GET", "/v1/stats")["threads"] - before
        return more < 200, f"expected a few more threads for four clients, got {more} more after {PLANS} answered plans"


run(case)
