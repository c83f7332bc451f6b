"""In a versioned bucket a list of released files is deleted by mistake. A purge says to restore it, and has just erased its old version.

The control runs `unerased` in place of the purge.
"""
# Fixed.

from kit import clean, client, compact, start
from rig import CONTROL, run
from rig.s3 import Minio


def case(site):
    minio = Minio(site)
    s3 = client(minio)
    s3.put_bucket_versioning(Bucket="bucket", VersioningConfiguration={"Status": "Enabled"})
    node = start(site, store="s3://bucket/tidemark", environment=minio.direct())
    site.put("t/a.parquet", {"id": [1, 2]})
    node.cli("import", "t", site.lake / "t", "--key=id")
    node.write("t", {"id": [1]}, "deletes")
    compact(node, "t", True)
    clean(node, "t", True)
    (key,) = (each["Key"] for each in s3.list_objects_v2(Bucket="bucket", Prefix="tidemark/tables/")["Contents"] if "/released/" in each["Key"])
    s3.delete_object(Bucket="bucket", Key=key)
    left = (node.call("GET", "/v1/tables/t/unerased") if CONTROL else clean(node, "t", True))["left"]
    versions = s3.list_object_versions(Bucket="bucket", Prefix=key).get("Versions", [])
    return bool(versions), f"expected the way back to be kept. The list has {len(versions)} versions, and the advice is {[holder['advice'] for holder in left]}"


run(case)
