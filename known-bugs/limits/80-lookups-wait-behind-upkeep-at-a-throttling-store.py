"""On a store that allows 165 reads a second, upkeep and builds use them up, and lookups wait for seconds or fail.

Writers replace rows in several tables, which three workers settle and the server cleans, while one index after another is built. The
server has next to no cache, so each lookup reads the store. With --control the store has no limit.
"""

# Fixed.

import io
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import boto3
import kit
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from rig import CONTROL, attempt, run
from rig.s3 import SECRET, USER, Minio

FILES, ROWS, SECONDS, LOOKUPS_A_SECOND = 1200, 500, 50, 8
OTHER_TABLES = 10


def case(site):
    minio = Minio(site)
    gateway = kit.Gateway(site, minio)
    s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{minio.port}", aws_access_key_id=USER, aws_secret_access_key=SECRET, region_name="us-east-1")
    options = ("--allow=s3://bucket/lake", "--cache-mib=16", "--disk-cache-mib=0")
    server = kit.node(site, *options, role="server", s3=gateway.variables)
    kit.await_ready([kit.node(site, *options, role="worker", slots=4, s3=gateway.variables, wait=False) for _ in range(3)])
    for n in range(FILES):
        ids = np.arange(n * ROWS, (n + 1) * ROWS)
        pq.write_table(pa.table({"id": ids, "code": 7 * ids}), sink := io.BytesIO())
        s3.put_object(Bucket="bucket", Key=f"lake/{n}.parquet", Body=sink.getvalue())
    server.create("t", {"id": "long", "code": "long"}, key=["id"])
    server.commit("t", files=[f"s3://bucket/lake/{n}.parquet" for n in range(FILES)], **{"import": True})
    server.index("t", "code", "code")
    rng, ended, commits = np.random.default_rng(1), threading.Event(), []

    others = [f"other{n}" for n in range(OTHER_TABLES)]
    for table in others:
        server.create(table, {"id": "long", "code": "long"}, key=["id"], retain_seconds=5)
        server.index(table, "code", "code")

    def write(table):
        while not ended.wait(0.5):
            ids = np.unique(rng.integers(0, FILES * ROWS, 200))
            commits.append(attempt(lambda: server.write(table, {"id": ids, "code": 7 * ids})))  # noqa: B023

    def build():
        for n in range(100):
            if not ended.is_set():
                attempt(lambda: server.index("t", f"more{n}", "code", "id"))  # noqa: B023
                attempt(lambda: server.call("DELETE", f"/v1/tables/t/indexes/more{n}"))  # noqa: B023

    def look_up(row):
        start = time.monotonic()
        rows = attempt(lambda: server.lookup("t", "code", equals=7 * row))
        return time.monotonic() - start, "" if rows == [{"id": row, "code": 7 * row}] else str(rows)

    gateway.set(delay=0.03, only="(GET|HEAD) /bucket/(lake|tidemark/tables)/", **({} if CONTROL else {"rate": 165}))
    before = gateway.counts()
    threading.Thread(target=build, daemon=True).start()
    for table in ["t", *others]:
        threading.Thread(target=write, args=[table], daemon=True).start()
    with ThreadPoolExecutor(SECONDS * LOOKUPS_A_SECOND) as pool:
        asked = []
        for row in np.random.default_rng(2).integers(0, FILES * ROWS, SECONDS * LOOKUPS_A_SECOND):
            asked.append(pool.submit(look_up, int(row)))
            time.sleep(1 / LOOKUPS_A_SECOND)
        seconds, faults = zip(*(each.result() for each in asked), strict=True)
    ended.set()
    counts = {kind: count - before.get(kind, 0) for kind, count in gateway.counts().items()}
    faults = [fault for fault in faults if fault]
    p50, p95, longest = np.percentile(seconds, [50, 95, 100])
    print(f"{len(commits)} commits, {counts}, {faults[:1]}")
    if not CONTROL and not counts.get("refused"):
        raise RuntimeError("The store refused nothing")
    return not faults and p95 < 3, (f"Expected every lookup to be answered, and 95% within 3 s; {len(faults)} of {len(seconds)} failed, "
                                   f"with p50 {p50:.2f} s, p95 {p95:.2f} s and at most {longest:.1f} s")


run(case)
