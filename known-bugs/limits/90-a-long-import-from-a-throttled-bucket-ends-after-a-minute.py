"""An import from a throttled bucket gets on all the time, and is yet refused after a minute, as if it had only waited.

It names 1,500 folders of one file each, and the bucket takes 20 listings a second. With --control it has no limit.
"""
# Fixed.

import io
import time
from concurrent.futures import ThreadPoolExecutor

import boto3
import kit
import pyarrow as pa
import pyarrow.parquet as pq
from rig import CONTROL, attempt, run
from rig.s3 import SECRET, USER, Minio

FOLDERS = 1500


def case(site):
    minio = Minio(site)
    gateway = kit.Gateway(site, minio)
    s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{minio.port}", aws_access_key_id=USER, aws_secret_access_key=SECRET, region_name="us-east-1")
    pq.write_table(pa.table({"id": [1]}), sink := io.BytesIO())
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: s3.put_object(Bucket="bucket", Key=f"lake/{n}/0.parquet", Body=sink.getvalue()), range(FOLDERS)))
    node = kit.node(site, "--allow=s3://bucket/lake", role="server", s3=gateway.variables)
    gateway.set(**({} if CONTROL else {"only": "prefix=lake", "rate": 20}))
    start = time.monotonic()
    got = attempt(lambda: node.call("POST", "/v1/imports", {"table": "t", "source": [f"s3://bucket/lake/{n}/" for n in range(FOLDERS)]}, timeout=400))
    return isinstance(got, dict), f"expected the import to end well, and got {got} after {time.monotonic() - start:.0f} s"


run(case)
