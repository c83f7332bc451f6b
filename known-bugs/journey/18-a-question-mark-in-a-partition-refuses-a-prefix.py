"""A prefix on S3 cannot be imported if Polars wrote a partition whose value has a question mark, which it does not escape.

The listed key is parsed as a store's address with options. The same files import from a folder.
--control has the value "unknown".
"""

import boto3
import polars
from kit import folder, refused, said
from rig import CONTROL, run
from rig.s3 import SECRET, USER, Minio


def case(site):
    variables = Minio(site).direct()
    node, lake = site.node("--allow=s3://bucket/events", s3=variables), folder(site, "events")
    rows = [{"id": 1, "depot": "LHR"}, {"id": 2, "depot": "unknown" if CONTROL else "?"}]
    polars.DataFrame(rows).write_parquet(lake, partition_by="depot")
    s3 = boto3.client("s3", endpoint_url=variables["AWS_ENDPOINT_URL"], aws_access_key_id=USER, aws_secret_access_key=SECRET, region_name="us-east-1")
    for file in lake.rglob("*.parquet"):
        s3.put_object(Bucket="bucket", Key=str(file.relative_to(site.lake)), Body=file.read_bytes())
    outcome = said(node, "import", "t", "s3://bucket/events/")
    got = outcome if refused(outcome) else sorted(node.rows("t"), key=lambda row: row["id"])
    return got == rows, f"expected {rows}, got {got}"


run(case)
