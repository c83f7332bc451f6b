"""A purge of a followed table does not ask its source, so it misses a deletion that the follower has yet to record.

The person is deleted in the source and its old snapshots expire, as the runbook says. The purge then names only the
source, though an index of ours has the person. --control reads the table first, and waits for the record.
"""
# Fixed.

import time

import zstandard
from lakekit import Lake, follow
from rig import CONTROL, run

PERSON = "Wilhelmina-Qzxvk-7731"
ZSTANDARD_FRAME = b"\x28\xb5\x2f\xfd"


def has_person(content):
    for frame in content.split(ZSTANDARD_FRAME)[1:]:
        content += zstandard.ZstdDecompressor().decompressobj().decompress(ZSTANDARD_FRAME + frame)
    return PERSON.encode() in content


def case(site):
    node = site.node()
    lake = Lake(node)
    lake.create(columns={"id": "long", "name": "string"})
    lake.write(rows=[{"id": 1, "name": PERSON}])
    follow(node)
    node.index("t", "name", "name")
    time.sleep(20)  # The follower of a quiet source asks it seldom.

    lake.truncate()
    lake.expire()
    if CONTROL:
        node.call("POST", "/v1/tables/t/indexes/name/verify", {})
    left = node.call("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=node.seen("t"))["left"]

    named = [entry["reason"] for entry in left if entry["reason"] != "source"]
    holders = [file.name for file in site.store.rglob("*") if file.is_file() and has_person(file.read_bytes())]
    return bool(named) or not holders, f"expected the person to be gone or a holder to be named, got {named} beside {holders}"


run(case)
