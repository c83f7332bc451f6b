import datetime as dt
import io
import math
import uuid
from decimal import Decimal

import polars
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from cluster import SERVERS, TableTest, call

ARROW, PARQUET = "application/vnd.apache.arrow.stream", "application/vnd.apache.parquet"
PLACE = pa.struct([("x", pa.int32()), ("tags", pa.list_(pa.string()))])
COLUMNS = {
    "string": pa.array(["", None, "Z\u00fcrich \U0001f4e6"]),
    "binary": pa.array([b"\xff\0", None, b""]),
    "boolean": pa.array([False, None, True]),
    "int": pa.array([-(2**31), None, 7], pa.int32()),
    "long": pa.array([-(2**63), None, 7]),
    "float": pa.array([-0.0, None, 1.5], pa.float32()),
    "double": pa.array([math.inf, None, 5e-324]),
    "date": pa.array([dt.date(1, 1, 1), None, dt.date(9999, 12, 31)]),
    "timestamp": pa.array([-1, None, 2**50], pa.timestamp("us")),
    "timestamptz": pa.array([-1, None, 2**50], pa.timestamp("us", "UTC")),
    "decimal(38,2)": pa.array([Decimal("-" + "9" * 36 + ".99"), None, Decimal("0.01")], pa.decimal128(38, 2)),
    "uuid": pa.array([bytes(range(16)), None, b"\xff" * 16], pa.uuid()),
    "list<struct<x:int,tags:list<string>>>": pa.array([[{"x": 1, "tags": ["a", None]}, None], None, []], pa.list_(PLACE)),
    "struct<x:int,tags:list<string>>": pa.array([{"x": None, "tags": []}, None, {"x": 2, "tags": None}], PLACE),
    "map<string,boolean>": pa.array([[("b", True), ("a", None)], None, []], pa.map_(pa.string(), pa.bool_())),
}


class ArrowTest(TableTest):
    def upload(self, rows: pa.Table) -> None:
        file = io.BytesIO()
        pq.write_table(rows, file)
        url = f"{SERVERS[0]}{self.path}/parts?kind=rows"
        part = requests.post(url, data=file.getvalue(), headers={"Content-Type": PARQUET}).json()["part"]
        call("POST", self.path + "/commits", {"request_id": uuid.uuid4().hex, "parts": [part]})

    def scan(self) -> bytes:
        return requests.get(f"{SERVERS[0]}{self.path}/rows", headers={"Accept": ARROW}).content

    def test_every_type_comes_back_in_many_batches(self) -> None:
        self.create([], **{f"c{number}": kind for number, kind in enumerate(COLUMNS)})
        three = pa.table({f"c{number}": values for number, values in enumerate(COLUMNS.values())})
        self.assertEqual(pa.ipc.open_stream(self.scan()).read_all(), three.slice(0, 0))
        rows = three.take([number % 7 % 3 for number in range(20_000)])
        self.upload(rows)
        stream = self.scan()
        found = pa.ipc.open_stream(stream).read_all()
        found.validate(full=True)
        self.assertGreater(len(found.to_batches()), 2)
        self.assertEqual(found, rows)
        self.assertEqual(polars.read_ipc_stream(stream).height, len(rows))
        self.assertEqual(self.scan(), stream)

    def test_text_that_is_not_utf8_keeps_its_bytes(self) -> None:
        self.create([], text="string")
        raw = pa.array([b"a\xff"])
        self.upload(pa.table({"text": raw.view(pa.string())}))
        self.assertEqual(pa.ipc.open_stream(self.scan()).read_next_batch()["text"].view(pa.binary()), raw)

    def test_a_descending_lookup_comes_in_pages(self) -> None:
        self.create([], id="long")
        self.write([{"id": number} for number in (3, 1, 4, 2)])
        self.index("id")
        url = f"{SERVERS[0]}{self.path}/indexes/by_id/lookup"
        request = {"from": 2, "descending": True, "limit": 2}
        stream = pa.ipc.open_stream(requests.post(url, json=request, headers={"Accept": ARROW}).content)
        batch, notes = stream.read_next_batch_with_custom_metadata()
        self.assertEqual(batch["id"].to_pylist(), [4, 3])
        reply = requests.post(url, json=request | {"after": notes[b"next"].decode()}, headers={"Accept": ARROW})
        self.assertEqual(pa.ipc.open_stream(reply.content).read_all()["id"].to_pylist(), [2])

    def test_no_packet_but_the_last_leaves_a_stream_that_looks_whole(self) -> None:
        self.create([], text="string")
        self.upload(pa.table({"text": ["x" * 1000] * 4000}))
        received = b""
        with requests.get(f"{SERVERS[0]}{self.path}/rows", headers={"Accept": ARROW}, stream=True) as reply:
            for packet in reply.iter_content(None):
                with self.assertRaises((OSError, pa.ArrowInvalid)):
                    pa.ipc.open_stream(received).read_all()
                received += packet
        self.assertEqual(len(pa.ipc.open_stream(received).read_all()), 4000)
