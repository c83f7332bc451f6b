"""A client leaves an unfinished multipart upload in a table's folder for data. Once MinIO has restarted, a purge does not name it.

With --control MinIO keeps running.
"""

from rig import CONTROL, run
from rig.s3 import Minio


def case(site):
    minio = Minio(site)
    node = site.node(s3=minio.direct())
    node.create("t", {"person": "string"})
    node.write("t", {"person": ["Ann", "Bob"]})
    metadata = node.call("GET", "/iceberg/v1/namespaces/default/tables/t")["metadata"]
    folder = metadata["properties"].get("write.data.path", metadata["location"] + "/data")
    upload = {"Bucket": "bucket", "Key": folder.removeprefix("s3://bucket/") + "/unfinished.parquet"}
    upload["UploadId"] = minio.client.create_multipart_upload(**upload)["UploadId"]
    minio.client.upload_part(**upload, PartNumber=1, Body=site.put("a.parquet", {"person": ["Ann"]}).read_bytes())
    if not CONTROL:
        minio.stop()
        minio.start()
    node.cli("delete", "t", "--column", "person", "Ann")
    node.cli("compact", "t", "--purge")
    said = node.cli("clean", "t", "--purge", "--retain", "0s")
    left = minio.client.list_multipart_uploads(Bucket="bucket", Prefix=upload["Key"]).get("Uploads")
    return not left or "unfinished.parquet" in said, f"expected the upload to be named or gone, got {said!r}"


run(case)
