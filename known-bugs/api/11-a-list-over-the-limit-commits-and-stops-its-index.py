"""A file with one list of over 64 MiB of entries is committed with no objection.

From then on every lookup of the ready index gets 413. The values are sound, and a scan reads them. The error names neither the file
nor the row, the index stays `ready`, and deleting the row does not help until a purge. A file with a key of over 64 KiB does no such
harm.
--control has a list within the limit.
"""

import time

from kit import ask, start
from rig import CONTROL, attempt, run


def case(site):
    node = start(site, heap_mib=1800)
    node.create("t", {"id": "long", "tags": "list<string>"}, key=["id"])
    node.write("t", {"id": [1], "tags": [["wanted"]]})
    node.index("t", "tag", "tags[]")
    file = site.put("a.parquet", {"id": [2], "tags": [[str(i).ljust(1000, "x") for i in range(10_000 if CONTROL else 70_000)]]})
    committed = attempt(lambda: node.commit("t", files=[file.as_uri()])) or "a commit"
    node.write("t", {"id": [2]}, "deletes")
    time.sleep(5)
    got = ask(node, "POST", "/v1/tables/t/indexes/tag/lookup", {"equals": "wanted", "columns": ["id"]})
    return '"rows":[{"id":1}]' in got, f"expected the other row, got {committed} and then {got}"


run(case)
