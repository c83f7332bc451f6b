"""PyIceberg, Tidemark's Python client and pyarrow's reader of Parquet. Each line asks one of them for rows."""

import base64
import json
import os
import random
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import tidemark
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.expressions import In

from ..record import Json


def through_pyiceberg(server: str, query: Json) -> Json:
    properties = {"token": os.environ["TIDEMARK_TOKEN"], "py-io-impl": "pyiceberg.io.pyarrow.PyArrowFileIO"}
    if endpoint := os.environ.get("AWS_ENDPOINT_URL"):
        properties |= {"s3.endpoint": endpoint, "s3.region": "us-east-1"}
    catalog = RestCatalog("tidemark", uri=server + "/iceberg", **properties)
    table = catalog.load_table(("default", query["table"] + (f"@{query['at']}" if "at" in query else "")))
    snapshot = table.current_snapshot()
    scan = table.scan(In(query["column"], query["in"]), tuple(query["columns"]), snapshot_id=snapshot.snapshot_id)
    return {"instant": query.get("at") or snapshot.sequence_number, "rows": scan.to_arrow().to_pylist()}


def through_client(client: tidemark.Client, query: Json) -> Json:
    index = client.table(query["table"]).index(query["index"])
    batches = index.batches(tidemark.one_of(query["in"]), at=query["at"], columns=query["columns"])
    return {"instant": query["at"], "rows": batches.read_all().to_pylist()}


def main(*servers: str) -> None:
    client = tidemark.Client(",".join(servers), token=os.environ["TIDEMARK_TOKEN"], timeout=2, patience=10)
    for query in map(json.loads, sys.stdin):
        try:
            match query["engine"]:
                case "pyiceberg":
                    reply = through_pyiceberg(random.choice(servers), query)
                case "python":
                    reply = through_client(client, query)
                case _:
                    file = pq.read_table(pa.BufferReader(base64.b64decode(query["parquet"])))
                    reply = {"rows": list(zip(*(column.to_pylist() for column in file.columns)))}
        except Exception as failure:
            reply = {"failure": repr(failure)[:400]}
        print(json.dumps(reply, default=str), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
