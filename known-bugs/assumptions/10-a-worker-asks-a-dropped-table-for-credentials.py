"""A REST catalog vends credentials.

A table that was followed is dropped, here and in the catalog, and a new table is made in a subfolder of its place. (Every table of a
bucket lies in such a subfolder once one table had the bucket as its `write.data.path`.) A worker that knows the outer place never
looks for an inner one. So it reads the new table with the dropped one's credentials, and when those expire it asks the catalog for the
dropped table. Following then stops, and reads fail, until the worker is restarted. A gateway before MinIO answers `ExpiredToken` after
4 s, where S3 would after an hour.
--control: the new table lies beside the old one.
"""

import time
import uuid

import pyarrow as pa

import kit
from rig import CONTROL, attempt, run

LIFE_SECONDS = 4


class Lake(kit.Lake):
    def __init__(self, site):
        super().__init__(site, vends=True)
        self.s3.put_bucket_policy(Bucket="lake", Policy=kit.open_policy("lake"))
        self.ends, self.vended = {}, kit.serve(self.with_a_token)

    def with_a_token(self, request, body):
        alive = time.time() < self.ends.get(request.headers.get("x-amz-security-token"), 0)
        return kit.unsigned(self.minio, request, body) if alive else kit.s3_error(400, "ExpiredToken")

    def access(self):
        token = uuid.uuid4().hex
        self.ends[token] = time.time() + LIFE_SECONDS
        return {"config": {**self.keys, "s3.session-token": token, "s3.session-token-expires-at-ms": str(int(self.ends[token] * 1000)),
                           "s3.endpoint": f"http://127.0.0.1:{self.vended}"}}


def case(site):
    lake = Lake(site)
    lake.write(1)
    server = lake.node(role="server")
    lake.node(role="worker")
    lake.follow(server)
    server.cli("table", "drop", "t", "--yes")
    place = lake.table.location() + ("_v2" if CONTROL else "/v2")
    lake.catalog.drop_table("db.t")
    lake.table = lake.catalog.create_table("db.u", pa.schema({"id": pa.int64(), "postcode": pa.string()}), location=place)
    server.insist("POST", "/v1/follows", {"table": "u", "catalog": "rest", "source": "db.u"})
    time.sleep(LIFE_SECONDS)
    lake.write(2)
    end = time.monotonic() + 40
    while (got := attempt(lambda: kit.ids(server.rows("u")))) != [2] and time.monotonic() < end:
        time.sleep(1)
    return got == [2], f"expected [2] within 40 s, got {got}"


run(case)
