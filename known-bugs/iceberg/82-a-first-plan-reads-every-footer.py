"""A server's first plan of a followed table reads the footer of every file, though their bounds rule out all but one.

The lake is a mock of S3 that answers in 30 ms, with 40,001 files that PyArrow wrote.
--control runs the release 461ac376, which must be in .tools/releases.
"""

import asyncio
import copy
import re
import shutil
import threading
import time

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import parquet_files_to_data_files

import rig.nodes
from rig import CONTROL, Node, attempt, run
from rig.s3 import variables


class Lake:
    def __init__(self, site, usual, rare):
        self.port, self.usual, self.rare, self.delay, self.requests = site.reserve_port(), usual, rare, 0, 0
        threading.Thread(target=lambda: asyncio.run(self.serve()), daemon=True).start()

    async def serve(self):
        await (await asyncio.start_server(self.answer, "127.0.0.1", self.port)).serve_forever()

    async def answer(self, reader, writer):
        try:
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).decode()
                self.requests += 1
                await asyncio.sleep(self.delay)
                body = self.rare if "rare.parquet" in head else self.usual
                status, size = "200 OK", len(body)
                if part := re.search(r"bytes=(\d*)-(\d*)", head):
                    start = int(part[1]) if part[1] else max(0, size - int(part[2]))
                    body = body[start : int(part[2]) + 1 if part[1] and part[2] else size]
                    status = f"206 Partial Content\r\nContent-Range: bytes {start}-{start + len(body) - 1}/{size}"
                writer.write(f'HTTP/1.1 {status}\r\nETag: "1"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n'
                             f"Content-Length: {len(body)}\r\n\r\n".encode() + (b"" if head.startswith("HEAD") else body))
        except (OSError, EOFError):
            writer.close()


def case(site):
    if CONTROL:
        rig.nodes.LAUNCHER = rig.nodes.ROOT / ".tools/releases/461ac376/bin/tidemark"
    catalog = SqlCatalog("x", uri=f"sqlite:///{site.folder}/c.db", warehouse=site.lake.as_uri())
    catalog.create_namespace("db")
    files = [site.put(f"{n}.parquet", {"id": [n], "code": [n]}) for n in (1, 100)]
    lake = Lake(site, *(file.read_bytes() for file in files))
    table = catalog.create_table("db.t", pa.table({"id": [0], "code": [1]}).schema, location=(site.lake / "db/t").as_uri())
    usual, rare = parquet_files_to_data_files(table.io, table.metadata, [file.as_uri() for file in files])
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        change.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        for name in *range(40_000), "rare":
            entry = copy.copy(rare if name == "rare" else usual)
            entry._data = list(entry._data)
            entry[1] = f"s3://bucket/f/{name}.parquet"
            append.append_data_file(entry)
    shutil.copy(table.metadata_location[7:], site.lake / "db/t/metadata/v1.metadata.json")
    (site.lake / "db/t/metadata/version-hint.text").write_text("1")
    site.node().stop()
    node = Node(site, [f"--store={site.store}", "--allow=s3://bucket/f"], {"TIDEMARK_JAVA_OPTS": "-Xmx1g", **variables(lake.port)}).start()
    node.insist("POST", "/v1/follows", {"table": "t", "catalog": "lake", "source": "db.t"})
    node.stop()
    node.start()
    lake.delay, lake.requests, start = 0.03, 0, time.monotonic()
    plan = attempt(lambda: node.call("POST", "/iceberg/v1/namespaces/default/tables/t/plan", {"filter": {"type": "eq", "term": "code", "value": 100}},
                                     headers={"X-Client-Version": "PyIceberg 0.11.1", "User-Agent": "PyIceberg/0.11.1"}))
    got = plan if isinstance(plan, str) else f"{len(plan['file-scan-tasks'])} file"
    return got == "1 file" and lake.requests < 1000, f"expected a quick plan, got {got} after {time.monotonic() - start:.1f} s and {lake.requests} requests to the lake"


run(case)
