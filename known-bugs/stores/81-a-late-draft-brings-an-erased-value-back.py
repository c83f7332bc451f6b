"""On MinIO, the put of a slot's draft is some seconds late. Its row is deleted and purged meanwhile, and the draft brings the value back.

--control lets it land before the purge.
"""

import contextlib
import re
import threading
import time

import boto3
import pyarrow as pa

from rig import CONTROL, run
from rig.nodes import tag
from rig.s3 import SECRET, USER, Minio

ERASED = "erased-person"
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


def holds_the_value(data):
    plain = bytearray(data)
    if ZSTD_MAGIC in data:
        stream = pa.CompressedInputStream(pa.BufferReader(data[data.index(ZSTD_MAGIC):]), "zstd")
        # Other bytes follow the frame.
        with contextlib.suppress(OSError):
            while byte := stream.read(1):
                plain += byte
    return ERASED.encode() in plain


def case(site):
    def relay(data):
        if re.match(rb"PUT \S*/drafts/", data) and armed and armed.pop():
            purged.wait(0.5 if CONTROL else 19)
        yield data

    def purge():
        node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=tag())

    minio, armed, purged = Minio(site), [], threading.Event()
    node = site.node(s3=minio.through(relay))
    node.create("t", {"id": "string"}, key=["id"])
    node.index("t", "id", "id")
    node.write("t", {"id": ["a"]})
    time.sleep(3)
    file = site.put(f"id={ERASED}/a.parquet", {"id": [ERASED]})
    armed.append(True)
    node.commit("t", files=[file.as_uri()], upsert=True)
    node.write("t", {"id": [ERASED]}, "deletes")
    node.insist("POST", "/v1/tables/t/compact", {"purge": True})
    purge()
    file.unlink()
    purge()
    purged.set()
    time.sleep(4)

    store = boto3.resource("s3", endpoint_url=f"http://127.0.0.1:{minio.port}", aws_access_key_id=USER,
                           aws_secret_access_key=SECRET, region_name="us-east-1")
    left = []
    for each in store.Bucket("bucket").objects.all():
        with contextlib.suppress(store.meta.client.exceptions.NoSuchKey):
            left += [each.key] if holds_the_value(each.get()["Body"].read()) else []
    return not left, f"expected no object with the erased value, got {left}"


run(case)
