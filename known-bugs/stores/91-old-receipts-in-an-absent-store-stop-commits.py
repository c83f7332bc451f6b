"""Release aa378e61 moves the receipts of many imported files to a data store. After an upgrade, commits of files fail while that store is away.

With --control this release takes the import.
"""
# Fixed.

import os
import time

from rig import CONTROL, attempt, run
from rig.nodes import wait_for


def case(site):
    data = site.folder / "data"
    node = site.node(f"--data-store={data}", "--level-delay-seconds=1", release=None if CONTROL else "aa378e61")
    node.create("t", {"id": "long"}, request_seconds=2, retain_seconds=2)
    wait_for("a level with runs of receipts", lambda: node.call("GET", "/v1/tables/t")["feature_level"] >= 3)
    file, links = site.put("a.parquet", {"id": [1]}), [site.lake / f"{n}.parquet" for n in range(33_000)]
    for link in links:
        os.link(file, link)
    for first in range(0, len(links), 11_000):
        node.commit("t", files=[link.as_uri() for link in links[first : first + 11_000]], **{"import": True})
    while not [*site.store.rglob("*.receipts"), *data.rglob("*.receipts")]:
        node.write("t", {"id": [2]})
        time.sleep(1.5)
        node.insist("POST", "/v1/tables/t/clean", {})
    node = node.upgraded()
    wait_for("the end of its migration", lambda: node.call("GET", "/v1/tables/t")["feature_level"] >= 6)
    data.rename(site.folder / "away")
    got = attempt(lambda: node.commit("t", files=[file.as_uri()]))
    return got is None, f"expected a commit, got {got or 'one'}"


run(case)
