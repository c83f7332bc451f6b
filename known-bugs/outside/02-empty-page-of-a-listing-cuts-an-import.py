"""The second page of a folder's listing comes as a 200 with no body. The import must take all 1,200 files, or fail.

An import may list the folder more than once, so each such page is spoiled in an import of its own.
With --control that reply is a 200 whose XML breaks off.
"""

# Fixed.

import io
import itertools
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
from rig import CONTROL, attempt, run
from rig.gateway import forward, serve
from rig.s3 import Minio, variables

FILES = 1200


def case(site):
    def gateway(request, body):
        if request.path.startswith("/lake") and ("continuation-token" in request.path or "start-after" in request.path):
            pages.append(request.path)
            if len(pages) == spoiled:
                return 200, {"Content-Type": "application/xml"}, b'<?xml version="1.0"?><ListBucketResult><Name>la' if CONTROL else b""
        return forward(minio.port, request, body)

    def put(number):
        sink = io.BytesIO()
        pq.write_table(pa.table({"id": [number]}), sink)
        minio.client.put_object(Bucket="lake", Key=f"parcels/{number:04}.parquet", Body=sink.getvalue())

    minio, pages, outcomes = Minio(site), [], []
    minio.client.create_bucket(Bucket="lake")
    node = site.node("--allow=s3://lake/", s3=variables(serve(gateway)))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(put, range(FILES)))

    for spoiled in itertools.count(1):
        pages.clear()
        failed = attempt(lambda: node.cli("import", f"parcels{spoiled}", "s3://lake/parcels/")).startswith("error")
        if len(pages) < spoiled:
            assert outcomes and not failed, "no page was spoiled, or an import failed with no fault"
            break
        outcomes.append("an error" if failed else len(node.rows(f"parcels{spoiled}")))
    return set(outcomes) <= {FILES, "an error"}, f"Expected {FILES} rows or an error from each import, got {outcomes}"


run(case)
