"""A bucket under Object Lock goes back to its earlier versions, and a server with a new --dir gives a lost commit's instant to another.

With --control the bucket has no period of retention, so nodes may erase old versions.
"""

# Fixed.

from rig import CONTROL, attempt, run
from rig.s3 import Minio

RETENTION = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}}


def case(site):
    def versions():
        pages = minio.client.get_paginator("list_object_versions").paginate(Bucket="bucket")
        return {(entry["Key"], entry["VersionId"]) for page in pages for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])}

    minio = Minio(site, ObjectLockEnabledForBucket=True)
    if not CONTROL:
        minio.client.put_object_lock_configuration(Bucket="bucket", ObjectLockConfiguration=RETENTION)
    node = site.node(s3=minio.direct())
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    node.stop()
    kept = versions()
    node.start().write("t", {"id": [2]})
    held = node.call("GET", "/v1/tables/t")["instant"]
    node.stop()
    for key, version in versions() - kept:
        minio.client.delete_object(Bucket="bucket", Key=key, VersionId=version, BypassGovernanceRetention=True)
    node = site.node(s3=minio.direct())
    for row in range(3, 9):
        node.write("t", {"id": [row]})
    got = attempt(lambda: sorted(row["id"] for row in node.rows("t", at=held)))
    return got == [1, 2] or "expired" in got, f"expected [1, 2] or `expired` at instant {held}, got {got}"


run(case)
