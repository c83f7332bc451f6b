"""A versioned bucket is put back to an earlier time, and a new server starts on it without `tidemark restored`.

It gives the lost commits' instants to new ones, so a lookup at an acknowledged instant gives other rows.
--control leaves the bucket as it is.
"""

import time

import kit
from rig import CONTROL, attempt, run
from rig.s3 import Minio


def entries(s3):
    pages = s3.get_paginator("list_object_versions").paginate(Bucket="bucket")
    return {(entry["Key"], entry["VersionId"]) for page in pages for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])}


def write(node, name):
    part = node.part("t", {"id": [name], "postcode": ["SW1"]})
    return node.insist("POST", "/v1/tables/t/commits", {"request_id": name, "parts": [part]})["instant"]


def ids(node, instant):
    return sorted(row["id"] for row in node.lookup("t", "by_postcode", equals="SW1", at=instant))


def case(site):
    minio = Minio(site)
    s3 = kit.client(minio)
    s3.put_bucket_versioning(Bucket="bucket", VersioningConfiguration={"Status": "Enabled"})
    node = site.node(s3=minio.direct())
    node.create("t", {"id": "string", "postcode": "string"})
    write(node, "first")
    node.index("t", "by_postcode", "postcode")
    node.stop()
    time.sleep(1.1)
    kept = entries(s3)
    node.start()
    instant = max(write(node, f"lost-{number}") for number in range(3))
    before = ids(node, instant)
    node.stop()
    if not CONTROL:
        for key, version in entries(s3) - kept:
            s3.delete_object(Bucket="bucket", Key=key, VersionId=version)
    other = kit.node_on(site, "s3://bucket/tidemark", minio.direct())
    for number in range(6):
        write(other, f"new-{number}")
    got = attempt(lambda: ids(other, instant))
    return isinstance(got, str) or got == before, f"expected {before} or an error at instant {instant}, got {got}"


run(case)
