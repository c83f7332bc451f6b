"""Nodes of 0.6.0 run on S3 with --feature-level 5, as the manual offers. A purge names nothing, and leaves the row in the disk cache.

The control runs at level 6.
"""
# Fixed.

import random
import string

from kit import clean, compact, folder_of, holders, index, start, time
from rig import CONTROL, run
from rig.s3 import Minio


def case(site):
    minio, chance = Minio(site), random.Random(1)
    node = start(site, *([] if CONTROL else ["--feature-level=5"]), store="s3://bucket/tidemark", environment=minio.direct())
    mails = ["".join(chance.choices(string.ascii_lowercase, k=24)) for _ in range(30_000)]
    node.create("t", {"id": "long", "mail": "string"}, key=["id"])
    node.write("t", {"id": range(len(mails)), "mail": mails})
    compact(node, "t")
    index(node, "t", "mail", ["mail"])
    for _ in range(100):
        node.lookup("t", "mail", equals=chance.choice(mails))
        time.sleep(0.03)
    cached = holders([mail[6:] for mail in mails[:50]], folder_of(node))
    if not cached:
        raise RuntimeError("The lookups have not filled the cache")
    text = min(cached)
    node.write("t", {"id": [n for n, mail in enumerate(mails) if text in mail]}, "deletes")
    compact(node, "t", True)
    left = clean(node, "t", True)["left"]
    time.sleep(5)
    found = holders([text], folder_of(node))
    return not found, f"expected the purge to erase the cache. It names {left}, and the value is in {found}"


run(case)
