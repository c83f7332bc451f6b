"""128 Iceberg clients load a table of 10,000 columns at once, and a server of 512 MiB then only collects garbage.

With --control the table has 50 columns.
"""
# Fixed.

import collections
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, run


def case(site):
    node = site.node(role="server", heap_mib=512)
    node.create("t", {f"c{i}": "long" for i in range(50 if CONTROL else 10_000)})
    with ThreadPoolExecutor(128) as pool:
        got = collections.Counter(pool.map(lambda _: str(node.status("GET", "/iceberg/v1/namespaces/default/tables/t", timeout=70))[:30], range(128)))
    return set(got) <= {"200", "503"} and "200" in got, f"expected 200 or 503, got {dict(got)}; the server runs: {node.process.poll() is None}"


run(case)
