"""What a notebook does. It needs pandas, Polars, DuckDB and PyIceberg, which the client does not."""

import contextlib
import json
import re
import subprocess
import tempfile
import unittest
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from unittest import mock
from uuid import UUID

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from proxy import Proxy
from tidemark import Client, TidemarkError, equals, where

ROOT = Path(__file__).parents[2]
ID_INDEX = [{"name": "id", "columns": ["id"]}]
NOON = datetime(2027, 1, 5, 12)
NOON_UTC = NOON.replace(tzinfo=UTC)
REFUSED = object()
# A type, a plain value of it, an awkward one that comes after that in a column, and what that is stored as.
AWKWARD_VALUES = [
    ("string", "a", "b\0é", "b\0é"),
    ("string", "a", 501, REFUSED),
    ("binary", b"a", bytearray(b"\0\xff"), b"\0\xff"),
    ("long", 1.0, 2**63 - 1, 2**63 - 1),
    ("long", 1, np.uint8(200), 200),
    ("long", 1, 2**63, REFUSED),
    ("long", 1, 2.5, REFUSED),
    ("long", 1, 2.0**53, REFUSED),
    ("long", 2, True, REFUSED),
    ("long", 1, np.datetime64("2027-01-05T12:00:00.000000100"), REFUSED),
    ("int", 1, 2**31, REFUSED),
    ("double", 0.5, 2**53 + 1, REFUSED),
    ("double", 0.5, True, REFUSED),
    ("float", 0.5, 0.1, 0.10000000149011612),
    ("float", 0.5, 1e300, REFUSED),
    ("boolean", False, np.True_, True),
    ("decimal(9,2)", Decimal("1.5"), 7, Decimal("7.00")),
    ("decimal(9,2)", Decimal("1.5"), Decimal("2.500"), Decimal("2.50")),
    ("decimal(9,2)", Decimal("1.5"), Decimal("1.501"), REFUSED),
    ("date", date(2027, 1, 5), np.datetime64("2027-01-06"), date(2027, 1, 6)),
    ("date", date(2027, 1, 5), NOON, REFUSED),
    ("timestamp", NOON, pd.Timestamp("2027-01-05T12:00:00.000001000"), NOON.replace(microsecond=1)),
    ("timestamp", NOON, np.datetime64("2027-01-05T12:00:00.000001000"), NOON.replace(microsecond=1)),
    ("timestamp", NOON, pd.Timestamp("2027-01-05T12:00:00.000000100"), REFUSED),
    ("timestamp", NOON, np.datetime64("2027-01-05T12:00:00.000000100"), REFUSED),
    ("timestamp", NOON, NOON_UTC, REFUSED),
    ("timestamptz", NOON_UTC, NOON.replace(tzinfo=timezone(timedelta(hours=2))), NOON_UTC.replace(hour=10)),
    ("timestamptz", NOON_UTC, pd.Timestamp("2027-01-05T12:00:00.000000100Z"), REFUSED),
    ("timestamptz", NOON_UTC, NOON, REFUSED),
    ("uuid", UUID(int=1), UUID(int=2), UUID(int=2)),
    ("list<string>", ["a"], "bc", REFUSED),
    ("list<long>", [1], np.array([2, 3]), [2, 3]),
    ("list<long>", [1], {"a": 2, "b": 3}.values(), [2, 3]),
    ("list<timestamptz>", [NOON_UTC], [NOON], REFUSED),
    ("map<string,uuid>", [("a", None)], {"b": UUID(int=2)}, [("b", UUID(int=2))]),
    ("map<string,long>", {}, {None: 1}, REFUSED),
    ("struct<a:int,`b>``,`:date>", None, {"a": 1, "b>`,": pd.NaT}, {"a": 1, "b>`,": None}),
    ("struct<a:int,b:int>", {"a": 1, "b": 2}, {"a": 3}, REFUSED),
    ("struct<a:int,b:int>", {"a": 1, "b": 2}, {"a": 1, "b": 2, "c": 3}, REFUSED),
    ("list<struct<a:int,b:int>>", [{"a": 1, "b": 2}], [{"b": 3}], REFUSED),
]


def command(*arguments):
    subprocess.run([ROOT / "bin/tidemark", *map(str, arguments)], check=True, capture_output=True)


class NotebookTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.lake, cls.cluster = folder / "the lake", folder / "cluster"
        cls.lake.mkdir()
        cls.warehouse = folder / "warehouse"
        cls.warehouse.mkdir()
        (folder / "catalog").write_text(f"type=hadoop\nwarehouse={cls.warehouse}")
        cls.addClassCleanup(command, "cluster", "down", "--dir", cls.cluster)
        places = ["--allow", cls.lake, "--allow", cls.warehouse, f"--catalog=lake={folder / 'catalog'}"]
        command("cluster", "up", "--dir", cls.cluster, "--workers=0", "--server-heap-mib=768", *places)
        cls.url = json.loads((cls.cluster / "cluster.json").read_text())["nodes"][0]["url"]
        cls.client = cls.enterClassContext(Client(cls.url))

    def written(self, name, frame, **options):
        table = self.client.create_table(name, frame, **options)
        table.write(frame)
        return table

    def test_the_manuals_examples_run(self):
        self.written("made", {"id": [1, 2, 3, 4], "postcode": ["SW1A 1AA", "SW1A 2AA", "E1 6AN", "SW1A 1AA"]})
        command("export", "made", self.warehouse / "logistics/shipments", "--dir", self.cluster)
        names = {"servers": self.url, "token": None}

        for block in re.findall(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL):
            exec(block, names)
        self.addCleanup(names["client"].close)

        self.assertEqual(names["found"], [{"id": 1}, {"id": 4}])
        self.assertEqual(list(names["frame"]["id"]), [1, 2, 4])
        self.assertEqual(names["counts"], [("SW1A 1AA", 2), ("SW1A 2AA", 1)])

    def test_a_filtered_pandas_frame_is_written_as_it_is(self):
        frame = pd.DataFrame(
            {
                "id": [1, 2, 3],
                "status": pd.Categorical(["new", "lost", None]),
                "weight": [1.5, 2.0, float("nan")],
                "count": pd.array([1, 2, None], "Int64"),
                "seen": pd.to_datetime(["2027-01-02T03:04:05.000006Z", None, None]).as_unit("ns"),
            }
        )
        expected = [
            {"id": 1, "status": "new", "weight": 1.5, "count": 1, "seen": datetime(2027, 1, 2, 3, 4, 5, 6, UTC)},
            {"id": 3, "status": None, "weight": None, "count": None, "seen": None},
        ]
        kept = frame[frame.id != 2]
        shapes = [kept, kept.set_index("id"), kept.set_index("id", drop=False), kept.set_index("id", append=True)]
        for number, shape in enumerate(shapes):
            self.assertEqual(self.written(f"pandas{number}", shape).scan().read().rows, expected)

        with self.assertRaisesRegex(TidemarkError, "seen"):
            self.client.table("pandas0").write(kept.assign(seen=kept.seen + pd.Timedelta(1, "ns")))
        frame.iloc[[2, 0, 1]].to_parquet(self.lake / "saved.parquet")
        with self.assertRaises(subprocess.CalledProcessError) as refusal:
            command("write", "pandas0", self.lake / "saved.parquet", "--dir", self.cluster)
        self.assertIn(b"index=False", refusal.exception.stderr)
        with self.assertRaisesRegex(TypeError, "'wait' has the type duration"):
            self.client.create_table("waits", kept.assign(wait=pd.Timedelta(1, "s")))

    def test_frames_of_polars_and_duckdb_and_arrows_streams_are_written_as_they_are(self):
        rows = [{"id": 1, "tag": "é", "day": date(2027, 1, 2), "price": Decimal("1.50"), "legs": [{"to depot": "GLA"}]}]
        polars = pl.DataFrame(
            rows, schema_overrides={"id": pl.UInt32, "tag": pl.Categorical, "price": pl.Decimal(9, 2)}
        )
        table = self.written("others", polars)
        arrow = pa.Table.from_pylist(rows)

        table.write(arrow.to_reader())
        table.write(duckdb.from_arrow(arrow))
        table.write(polars.clear())

        self.assertEqual(pl.from_arrow(table.scan().read().arrow).to_dicts(), rows * 3)

    def test_an_awkward_value_is_kept_or_refused_by_every_call(self):
        shapes = [dict, lambda columns: pd.DataFrame({n: pd.Series(v, dtype=object) for n, v in columns.items()})]
        for number, (kind, plain, awkward, stored) in enumerate(AWKWARD_VALUES):
            with self.subTest(kind=kind, awkward=awkward):
                is_key = "<" not in kind and kind not in ("float", "double")
                key = ["id", "v"] if is_key else ["id"]
                table = self.client.create_table(f"awkward{number}", {"id": "long", "v": kind}, key=key)
                for shape in shapes:
                    rows = shape({"id": [1, 2], "v": [plain, awkward]})
                    keys = rows if is_key else {"id": [1, 2]}
                    if stored is REFUSED:
                        self.assertRaisesRegex(TidemarkError, "invalid.*'v", table.write, rows)
                        self.assertRaisesRegex(TidemarkError, "invalid.*'v", table.write, rows, update=True)
                        if is_key:
                            self.assertRaisesRegex(TidemarkError, "invalid.*'v", table.delete, keys)
                        continue
                    for update in False, True:
                        table.write(rows, update=update)
                        found = table.query(
                            where("id", equals(2)) if "<" in kind else where("v", equals(awkward)), scan=True
                        )
                        self.assertEqual(found.read().rows, [{"id": 2, "v": stored}])
                        table.delete(keys)
                        self.assertEqual(table.scan().read().rows, [])
                if stored is REFUSED and "<" not in kind:
                    table.write({"id": [1], "v": [plain]})
                    with contextlib.suppress(TidemarkError):
                        self.assertEqual(table.query(where("v", equals(awkward)), scan=True).count(), 0)

    def test_a_typed_time_must_have_a_zone_just_if_its_column_has(self):
        for number, (time, other) in enumerate([(NOON, NOON_UTC), (NOON_UTC, NOON)]):
            for depth, nest in enumerate([lambda v: v, lambda v: [{"at": v}]]):
                table = self.written(f"zones{number}{depth}", {"v": [nest(time)]})
                for library in pd.DataFrame, pl.DataFrame, pa.table:
                    self.assertRaisesRegex(TidemarkError, "zone", table.write, library({"v": [nest(other)]}))

    def test_a_column_with_no_times_needs_no_zone(self):
        table = self.written("no_times", {"id": [1], "at": [NOON_UTC]}, key="id")
        table.write(pd.DataFrame({"id": [1, 2], "at": pd.NaT}))
        self.assertRaisesRegex(TidemarkError, "zone", table.write, pd.DataFrame({"id": [1, 2], "at": [pd.NaT, NOON]}))
        self.assertEqual(table.scan().read().rows, [{"id": 1, "at": None}, {"id": 2, "at": None}])

    def test_what_is_no_column_is_refused(self):
        table = self.written("shapes", {"id": ["2", "4", "42"], "n": [0, 1, 2]}, key="id")
        frame = pd.DataFrame({"id": ["2", "4"], "n": [7, 8]})
        used = iter(["2"])
        next(used)
        for keys in ({"id": "42"}, {"id": {"2": "42"}}, {"id": b"42"}, {"id": frame}, {"id": used}):
            self.assertRaises((TypeError, ValueError), table.delete, keys)
        for rows in (frame.to_dict(), {"id": {"2", "4"}, "n": [7, 8]}, {"id": frame.id, "n": frame.n[::-1]}):
            self.assertRaises((TypeError, ValueError), table.write, rows)
        self.assertEqual(table.scan().read().arrow["n"].to_pylist(), [0, 1, 2])

        table.write({"id": np.array(["4\0a"]), "N": (n for n in [9])})
        table.write({"id": frame.id, "n": pl.Series([5, 6])})
        table.delete({"id": {"42"}})
        self.assertEqual({row["id"]: row["n"] for row in table.scan().read().rows}, {"2": 5, "4": 6, "4\0a": 9})

    def test_dicts_may_differ_in_their_fields_where_no_row_is_replaced(self):
        table = self.written("sparse", {"v": [{"a": 1}, {"b": 2}]})
        self.assertEqual(table.scan().read().arrow["v"].to_pylist(), [{"a": 1, "b": None}, {"a": None, "b": 2}])

    def test_durations_keep_their_nanoseconds(self):
        table = self.client.create_table("durations", {"v": "long"})
        table.write({"v": [pd.Timedelta(1001, "ns"), timedelta(microseconds=2)]})
        self.assertEqual(table.scan().read().arrow["v"].to_pylist(), [1001, 2000])

    def test_a_stream_gives_its_types_unread_and_is_never_read_twice(self):
        source = self.written("streamed", {"id": [1, 2, 3]})
        streams = [
            source.scan().batches(),
            duckdb.connect().sql("SELECT * FROM range(1, 4) t(id)").arrow(),
            duckdb.connect().from_arrow(source.scan().batches()),
        ]
        for number, stream in enumerate(streams):
            table = self.written(f"stream{number}", stream)
            self.assertRaisesRegex(ValueError, "has been read", table.write, stream)
            self.assertEqual(table.scan().read().arrow["id"].to_pylist(), [1, 2, 3])
        self.assertRaises(TypeError, self.client.create_table, "generated", {"id": iter([1])})

        again = duckdb.sql("SELECT 4 AS id")
        for rows in (again, again, source.query(where("id", equals(9)), scan=True).batches()):
            source.write(rows)
        self.assertEqual(source.scan().read().arrow["id"].to_pylist(), [1, 2, 3, 4, 4])

    def test_an_import_passes_on_that_its_keys_are_unchecked(self):
        folder = self.lake / "doubled"
        folder.mkdir()
        pq.write_table(pa.table({"id": [1, 2]}), folder / "a.parquet")
        self.client.create_table("doubled", {"id": "long"}, key="id")

        def as_for_too_many_rows(exchange):
            reply = exchange.forward()
            data = json.dumps(reply.json() | {"unchecked_keys": True}).encode()
            exchange.answer(mock.Mock(status=reply.status, headers={}, data=data))

        with Proxy(self.url, [as_for_too_many_rows]) as proxy, Client(proxy.url) as client:
            self.assertWarnsRegex(UserWarning, "duplicate keys", client.table("doubled").import_files, folder)

    def test_a_large_frame_commits_at_once_and_its_last_row_of_a_key_wins(self):
        table = self.client.create_table("large", {"id": "long", "n": "long"}, key="id")
        with mock.patch("tidemark._frames.PART_BYTES", 4000):
            instant = table.write({"id": [n % 600 for n in range(1000)], "n": range(1000)})

        self.assertEqual(table.info()["files"], 4)
        self.assertEqual(table.scan().read(at=instant - 1).rows, [])
        numbers = [row["n"] for page in table.scan().pages(limit=250) for row in page.rows]
        self.assertEqual(numbers, list(range(400, 1000)))

    def test_a_folder_is_imported_once_even_if_a_reply_is_lost_and_later_only_its_new_files(self):
        folder = self.lake / "parcels"
        folder.mkdir()
        pq.write_table(pa.table({"id": [1, 2], "status": ["new", "new"]}), folder / "a.parquet")
        with Proxy(self.url, [lambda exchange: exchange.forward()]) as proxy, Client(proxy.url) as client:
            client.import_table("parcels", folder, key="id", indexes=ID_INDEX)
        table = self.client.table("parcels")
        pq.write_table(pa.table({"id": [2], "status": ["out"]}), folder / "b.parquet")

        table.import_files(folder)
        table.import_files(str(folder))

        table.index("id").wait()
        self.assertEqual(table.index("id").lookup(equals(2)).rows, [{"id": 2, "status": "out"}])
        self.assertEqual(table.info()["files"], 2)

    def test_a_delta_table_is_followed(self):
        folder = self.lake / "delta"
        (folder / "_delta_log").mkdir(parents=True)
        pq.write_table(pa.table({"id": [7]}), folder / "a.parquet")
        schema = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}
        metadata = {"id": "d", "format": {"provider": "parquet"}, "partitionColumns": [], "configuration": {}}
        file = {"path": "a.parquet", "partitionValues": {}, "modificationTime": 1, "dataChange": True}
        actions = [
            {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
            {"metaData": metadata | {"schemaString": json.dumps(schema)}},
            {"add": file | {"size": (folder / "a.parquet").stat().st_size}},
        ]
        (folder / f"_delta_log/{0:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))

        page = self.client.follow_delta("delta", folder, indexes=ID_INDEX).scan().read()

        self.assertEqual((page.rows, page.snapshot_id), ([{"id": 7}], 0))
