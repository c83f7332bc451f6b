"""SeaweedFS shows no client a folder whose name ends in `.versions`, so an import leaves its files out.

--control gives the folder another name.
"""

import contextlib
import io
import json

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
from botocore.exceptions import BotoCoreError, ClientError
from rig import CONTROL, run
from rig.nodes import ROOT, wait_for
from rig.s3 import SECRET, USER, variables

PORTS = "master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port s3.port.grpc s3.port.iceberg".split()


def case(site):
    def put(key, number):
        pq.write_table(pa.table({"id": [number]}), file := io.BytesIO())
        return s3.put_object(Bucket="bucket", Key=key, Body=file.getvalue())

    def takes_objects():
        with contextlib.suppress(BotoCoreError, ClientError):
            if not s3.list_buckets()["Buckets"]:
                s3.create_bucket(Bucket="bucket")
            return put("lake/a/0.parquet", 1)

    folder, ports = site.folder / "weed", {name: site.reserve_port() for name in PORTS}
    folder.mkdir()
    user = {"name": USER, "credentials": [{"accessKey": USER, "secretKey": SECRET}], "actions": ["Admin", "Read", "Write", "List"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [user]}))
    site.spawn([ROOT / ".tools/weed/bin/weed", "server", f"-dir={folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
                "-filer", "-s3", f"-s3.config={folder}/s3.json", "-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=0",
                *(f"-{name}={port}" for name, port in ports.items())], site.folder / "weed.log", {"GOMAXPROCS": "4"})
    environment = variables(ports["s3.port"])
    s3 = boto3.client("s3", endpoint_url=environment["AWS_ENDPOINT_URL"], aws_access_key_id=USER, aws_secret_access_key=SECRET,
                      region_name="us-east-1")
    wait_for("SeaweedFS", takes_objects)
    put(f"lake/b.{'other' if CONTROL else 'versions'}/0.parquet", 2)
    node = site.node("--allow=s3://bucket/lake/", s3=environment)
    node.cli("import", "t", "s3://bucket/lake/")
    got = sorted(row["id"] for row in node.rows("t"))
    return got == [1, 2], f"expected [1, 2], got {got}"


run(case)
