import copy
import math
import os
import pathlib
import shutil
import struct

import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
from cluster import TableTest, call, rows_of
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import BadRequestError
from pyiceberg.io.pyarrow import parquet_files_to_data_files
from pyiceberg.table import Table


class FollowedTest(TableTest):
    """Statistics by which these clients would pass over rows."""

    def source(self, schema: pa.Schema, **properties: str) -> Table:
        lake = SqlCatalog("lake", uri="sqlite:///" + os.environ["SOURCES"], warehouse="file://" + os.environ["LAKE"])
        lake.create_namespace_if_not_exists("db")
        return lake.create_table(f"db.{self.name}", schema, properties=properties)

    def follow(self) -> None:
        call("POST", "/v1/follows", {"table": self.name, "catalog": "lake", "source": f"db.{self.name}"})

    def ids(self, condition: str, **options: str) -> list[int]:
        return sorted(row["id"] for row in rows_of(self.load(**options).scan(condition)))

    def test_row_groups_of_one_value_hide_no_nan_and_no_zero(self) -> None:
        rows = pa.table({"id": [1, 2, 3, 4], "x": [1.0, math.nan, 0.0, 0.0]})
        source = self.source(rows.schema, **{"write.parquet.row-group-limit": "2"})
        source.append(rows)
        source.append(pa.table({"id": [5, 6], "x": [1.0, math.nan]}))
        self.follow()
        for condition, ids in [
            ("x IS NAN", [2, 6]),
            ("x != 1.0", [2, 3, 4, 6]),
            ("x NOT IN (1.0, 7.0)", [2, 3, 4, 6]),
            ("NOT (x > 0.5)", [2, 3, 4, 6]),
            ("x IN (0.0, 5.0)", [3, 4]),
        ]:
            with self.subTest(condition):
                self.assertEqual(self.ids(condition), ids)
                self.assertEqual(self.load().scan(condition).count(), len(ids))
        self.assertEqual(self.load().to_polars().filter(polars.col("x").is_in([0.0, 5.0])).collect()["id"].to_list(), [3, 4])
        self.assertEqual(self.ids("x = 1.0", warehouse="files"), [1, 5])
        with self.assertRaisesRegex(BadRequestError, "statistics"):
            self.ids("x IS NAN", warehouse="files")

    def test_the_manifests_of_the_source_are_refused(self) -> None:
        self.source(pa.schema({"id": pa.int64()}))
        self.follow()
        with self.assertRaisesRegex(BadRequestError, "unset the catalog option warehouse"):
            self.load(warehouse="plain")

    def test_an_older_handle_that_may_not_read_our_store_must_name_its_snapshot(self) -> None:
        rows = pa.table({"id": [1]})
        source = self.source(rows.schema)
        source.append(rows)
        self.follow()
        old = self.load(warehouse="files")
        source.append(rows)
        self.assertEqual(rows_of(old.scan()), [{"id": 1}])
        old.catalog.load_table(self.identifier)
        with self.assertRaisesRegex(BadRequestError, "snapshot_id"):
            rows_of(old.scan())
        self.assertEqual(rows_of(old.scan(snapshot_id=old.metadata.current_snapshot_id)), [{"id": 1}])

    def test_a_negated_bound_finds_a_nan_between_other_values(self) -> None:
        rows = pa.table({"id": [1, 2, 3], "x": [1.0, math.nan, 2.0]})
        self.source(rows.schema).append(rows)
        self.follow()
        for condition in ["NOT (x > 0.5)", "NOT (x <= 5.0)", "x IS NAN"]:
            with self.subTest(condition):
                self.assertEqual(self.ids(condition), [2])

    def test_a_negated_bound_finds_a_nan_that_is_the_upper_bound(self) -> None:
        rows = pa.table({"id": [1, 2, 3], "x": [5.0, math.nan, 7.3]})
        for followed in True, False:
            with self.subTest(followed=followed):
                self.setUp()
                path = pathlib.Path(os.environ["LAKE"], self.name, "a.parquet")
                path.parent.mkdir(parents=True)
                pq.write_table(rows, path)
                # Gives the footer the bounds that Spark writes.
                whole = path.read_bytes()
                start = len(whole) - 8 - int.from_bytes(whole[-8:-4], "little")
                path.write_bytes(whole[:start] + whole[start:].replace(struct.pack("<d", 7.3), struct.pack("<d", math.nan)))
                if followed:
                    self.source(rows.schema, **{"write.metadata.metrics.default": "counts"}).add_files([path.as_uri()])
                    self.follow()
                else:
                    call("POST", "/iceberg/imports", {"table": self.name, "source": str(path.parent), "format": "parquet"})
                self.index("id")
                self.assertEqual(self.ids("NOT (x > 2.0)"), [2])

    def test_false_bounds_hide_no_row(self) -> None:
        for followed in True, False:
            with self.subTest(followed=followed):
                self.setUp()
                path = pathlib.Path(os.environ["LAKE"], self.name, "a.parquet")
                path.parent.mkdir(parents=True)
                codes = pandas.Categorical([5, 100, 7], categories=[5, 100, 7])
                pandas.DataFrame({"id": [1, 2, 3], "code": codes}).to_parquet(path, engine="fastparquet", index=False, stats=True)
                if followed:
                    self.source(pa.schema({"id": pa.int64(), "code": pa.int64()})).add_files([path.as_uri()])
                    self.follow()
                else:
                    call("POST", "/iceberg/imports", {"table": self.name, "source": str(path.parent), "format": "parquet"})
                for indexed in False, True:
                    if indexed:
                        self.index("code")
                    self.assertEqual(self.ids("code = 100"), [2])
                    self.assertEqual(self.ids("code > 6"), [2, 3])
                    self.assertEqual(self.load().to_polars().filter(polars.col("code") > 50).collect().rows(), [(2, 100)])

    def test_a_plan_does_not_open_a_file_whose_writer_is_known(self) -> None:
        path = pathlib.Path(os.environ["LAKE"], self.name, "a.parquet")
        path.parent.mkdir(parents=True)
        rows = pa.table({"id": [0], "code": [1]})
        pq.write_table(rows, path)
        self.source(rows.schema).add_files([path.as_uri()])
        self.follow()
        # A plan that opened it would now find false bounds, and fail to copy its rows.
        codes = pandas.DataFrame({"id": [1, 2, 3], "code": pandas.Categorical([5, 100, 7], categories=[5, 100, 7])})
        codes.to_parquet(path, engine="fastparquet", index=False, stats=True)
        self.assertEqual(self.ids("code = 100"), [])

    def test_false_bounds_are_found_among_thousands_of_another_writers_files(self) -> None:
        folder = pathlib.Path(os.environ["LAKE"], self.name)
        folder.mkdir(parents=True)
        rows = pa.table({"id": [0], "code": [1]})
        pq.write_table(rows, folder / "true.parquet")
        codes = pandas.DataFrame({"id": [1, 2, 3], "code": pandas.Categorical([5, 100, 7], categories=[5, 100, 7])})
        codes.to_parquet(folder / "false.parquet", engine="fastparquet", index=False, stats=True)
        files = [shutil.copyfile(folder / "true.parquet", folder / f"{number}.parquet") for number in range(4096)]
        source = self.source(rows.schema)
        true, false = parquet_files_to_data_files(source.io, source.metadata, [files[0].as_uri(), (folder / "false.parquet").as_uri()])
        with source.transaction() as change, change.update_snapshot().fast_append() as append:
            change.set_properties({"schema.name-mapping.default": source.schema().name_mapping.model_dump_json()})
            for file in files:
                entry = copy.deepcopy(true)
                entry[1] = file.as_uri()
                append.append_data_file(entry)
            append.append_data_file(false)
        self.follow()
        self.assertEqual(self.ids("code = 100"), [2])
