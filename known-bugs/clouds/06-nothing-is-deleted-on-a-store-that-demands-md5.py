"""A gateway refuses a DeleteObjects that has no Content-MD5, as MinIO did until January 2025. The node starts and is `ready`, but nothing
is ever deleted. --control: the gateway passes everything on."""

# Fixed.

import time

import boto3

from rig import CONTROL, attempt, run
from rig.gateway import forward, serve
from rig.s3 import SECRET, USER, Minio, variables

REFUSAL = b"<Error><Code>MissingContentMD5</Code><Message>Content-MD5 is missing</Message></Error>"


def case(site):
    minio = Minio(site)
    s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{minio.port}", aws_access_key_id=USER, aws_secret_access_key=SECRET,
                      region_name="us-east-1")

    def gateway(request, body):
        if not CONTROL and request.command == "POST" and "?delete" in request.path and "Content-MD5" not in request.headers:
            return 400, {"Content-Type": "application/xml"}, REFUSAL
        return forward(minio.port, request, body)

    def data_files():
        return {one["Key"] for one in s3.list_objects_v2(Bucket="bucket")["Contents"] if one["Key"].endswith(".parquet")}

    node = site.node(s3=variables(serve(gateway)))
    node.create("t", {"id": "long"})
    for row in 1, 2, 3:
        node.write("t", {"id": [row]})
    inputs = data_files()
    node.insist("POST", "/v1/tables/t/compact", {})
    cleaned = attempt(lambda: node.call("POST", "/v1/tables/t/clean", {"retain_seconds": 0}, timeout=30, headers=node.seen("t")))
    end = time.monotonic() + 10
    while (left := inputs & data_files()) and time.monotonic() < end:
        time.sleep(0.5)
    health = attempt(lambda: node.call("GET", "/health"))
    return not left, f"expected {len(inputs)} compacted files to go, got {len(left)} left. clean: {cleaned}. health: {health}"


run(case)
