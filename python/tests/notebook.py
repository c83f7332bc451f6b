"""What a notebook does. It needs pandas, Polars, DuckDB and PyIceberg, which the client does not."""

import json
import re
import subprocess
import tempfile
import unittest
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from unittest import mock

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from proxy import Proxy
from tidemark import Client, TidemarkError, equals

ROOT = Path(__file__).parents[2]
ID_INDEX = [{"name": "id", "columns": ["id"]}]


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
