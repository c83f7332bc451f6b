import datetime
import os
import pathlib

import polars
import pyarrow as pa
import pyarrow.parquet as pq
from cluster import TableTest, call, catalog, rows_of
from pyiceberg.exceptions import BadRequestError
from pyiceberg.expressions import In


class ImportTest(TableTest):
    def setUp(self) -> None:
        super().setUp()
        self.folder = pathlib.Path(os.environ["LAKE"], self.name)

    def put(self, name: str, table: pa.Table) -> str:
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(table, path)
        return str(path)

    def import_folder(self) -> None:
        call("POST", "/iceberg/imports", {"table": self.name, "source": str(self.folder), "format": "parquet"})

    def import_too_many_to_copy(self, name: str, table: pa.Table) -> None:
        """Beside the table, 256 files have its first row under the id -1000."""
        self.put(name, table)
        for number in range(256):
            self.put(f"{name}.{number}.parquet", table.slice(0, 1).set_column(0, "id", [[-1000]]))
        self.import_folder()

    def test_files_of_a_folder_with_no_column_replace_no_row(self) -> None:
        schema = pa.schema([pa.field("id", pa.int64(), nullable=False)])
        table = catalog(warehouse="upserts").create_table(self.identifier, schema, properties={"tidemark.key": "id"})
        with self.assertRaisesRegex(BadRequestError, "--ignore-folders region"):
            table.add_files([self.put("region=uk/a.parquet", pa.table({"id": [1]}, schema))], check_duplicate_files=False)
        real = os.path.dirname(self.put("plain/a.parquet", pa.table({"id": [1]}, schema)))
        link = os.path.join(os.path.dirname(real), "region=fr")
        os.symlink(real, link)
        with self.assertRaisesRegex(BadRequestError, "--ignore-folders region"):
            table.add_files([link + "/a.parquet"], check_duplicate_files=False)
        self.assertEqual(self.own_rows(), [])

    def test_hive_folders(self) -> None:
        self.put("day=2027-01-05/zip=00501/hour=7/a.parquet", pa.table({"id": [1], "v": ["x"]}))
        self.put("day=2027-01-06/zip=__HIVE_DEFAULT_PARTITION__/hour=8/b.parquet", pa.table({"v": ["y"], "id": [2]}))
        self.import_folder()
        expected = [
            {"id": 1, "v": "x", "day": datetime.date(2027, 1, 5), "zip": "00501", "hour": 7},
            {"id": 2, "v": "y", "day": datetime.date(2027, 1, 6), "zip": None, "hour": 8},
        ]
        for reader in [self.load(), self.load(warehouse="manifests")]:
            self.assertCountEqual(rows_of(reader.scan()), expected)
            self.assertEqual(rows_of(reader.scan("day > '2027-01-05' and hour = 8")), expected[1:])

    def test_values_in_paths_are_right_whatever_the_client_calls_itself(self) -> None:
        self.put("hour=0/day=2027-01-05/area=west/a.parquet", pa.table({"id": [1]}))
        self.put("hour=1/day=2027-01-06/area=east/a.parquet", pa.table({"id": [2]}))
        self.import_folder()
        first = {"id": 1, "hour": 0, "day": datetime.date(2027, 1, 5), "area": "west"}
        for version, agent in [("PyIceberg 0.11.1", ""), ("PyIceberg 7.0.0", ""), ("", "pyiceberg/0.13.0"), ("", "")]:
            for plans in ["true", "false"]:
                with self.subTest(version=version, agent=agent, plans=plans):
                    tables = catalog()
                    tables._session.headers.update({"X-Client-Version": version, "User-Agent": agent})
                    tables.properties["rest-scan-planning-enabled"] = plans
                    table = tables.load_table(self.identifier)
                    self.assertIn(first, rows_of(table.scan()))
                    for condition in ["hour = 0", "area = 'west'", "day = '2027-01-05'"]:
                        self.assertEqual(rows_of(table.scan(condition)), [first])
                        self.assertEqual(rows_of(table.scan(condition, selected_fields=("id",))), [{"id": 1}])

    def test_an_upsert_sees_the_rows_of_such_a_path(self) -> None:
        self.put("hour=0/a.parquet", pa.table({"id": [10, 20]}))
        self.import_too_many_to_copy("hour=1/a.parquet", pa.table({"id": [-1000]}))
        rows = pa.table({"id": [10, 15], "hour": [0, 5]})
        self.assertEqual(self.load(warehouse="manifests").upsert(rows, join_cols=["id", "hour"]).rows_inserted, 1)
        with self.assertRaises(BadRequestError):
            self.load(warehouse="manifests").delete("hour = 0 and id = 10")
        self.assertCountEqual([row["id"] for row in self.own_rows() if row["id"] > 0], [10, 15, 20])

    def test_a_path_value_that_pyiceberg_would_read_as_null_is_refused(self) -> None:
        self.import_too_many_to_copy("hour=0/a.parquet", pa.table({"id": [1]}))
        with self.assertRaisesRegex(BadRequestError, "hour=0"):
            rows_of(self.load().scan())
        self.assertEqual(rows_of(self.load().scan("id > 0", selected_fields=("id",))), [{"id": 1}])
        unnamed = catalog()
        unnamed._session.headers.update({"X-Client-Version": "", "User-Agent": ""})
        with self.assertRaisesRegex(BadRequestError, "hour=0"):
            rows_of(unnamed.load_table(self.identifier).scan())
        unnamed.properties["rest-scan-planning-enabled"] = "false"
        with self.assertRaisesRegex(FileNotFoundError, "set-warehouse-to-plain"):
            rows_of(unnamed.load_table(self.identifier).scan())
        with self.assertRaisesRegex(FileNotFoundError, "only-in-paths"):
            rows_of(self.load(warehouse="plain").scan("hour = 0", selected_fields=("id",)))

    def test_a_change_that_would_miss_such_a_value_fails(self) -> None:
        self.import_too_many_to_copy("hour=0/a.parquet", pa.table({"id": [1, 2]}))
        row = pa.table({"id": [1], "hour": [0]})
        for change in [
            lambda table: table.delete("hour = 0 and id = 1"),
            lambda table: table.overwrite(row, "hour = 0"),
            lambda table: table.upsert(row, join_cols=["id", "hour"]),
        ]:
            with self.assertRaisesRegex(FileNotFoundError, "in-a-path-for-null"):
                change(self.load(warehouse="manifests"))
        self.load(warehouse="manifests").overwrite(pa.table({"id": [3], "hour": [5]}), "hour = 5")
        self.load(warehouse="manifests").add_files([self.put("b.parquet", pa.table({"id": [4], "hour": [6]}))])
        self.assertCountEqual([(row["id"], row["hour"]) for row in self.own_rows() if row["id"] > 0], [(1, 0), (2, 0), (3, 5), (4, 6)])

    def test_an_upsert_passes_over_such_a_file_if_its_bounds_exclude_the_keys(self) -> None:
        long_text, cut_character = "m" * 30, "a" + "é" * 20
        day = datetime.date(2027, 1, 5)
        old = {"id": [-5, 2], "code": ["", long_text], "town": [cut_character] * 2, "day": [day] * 2}
        self.import_too_many_to_copy("hour=0/a.parquet", pa.table(old))
        new = {"id": [3], "code": ["n"], "town": ["z"], "day": [datetime.date(2027, 1, 6)], "hour": [0]}
        self.assertEqual(self.load(warehouse="manifests").upsert(pa.table(new), join_cols=["id", "hour"]).rows_inserted, 1)
        for column in ["id", "code", "day"]:
            self.assertEqual(self.load(warehouse="manifests").upsert(pa.table(new), join_cols=[column]).rows_inserted, 0)
        for column, values in old.items():
            for value in values:
                with self.assertRaisesRegex(FileNotFoundError, "in-a-path-for-null"):
                    self.load(warehouse="manifests").upsert(pa.table(new | {column: [value]}), join_cols=[column, "hour"])
        self.assertCountEqual([row["id"] for row in self.own_rows() if row["id"] != -1000], [-5, 2, 3])

    def test_a_list_with_zero_finds_a_row_group_of_only_zeros(self) -> None:
        self.put("a.parquet", pa.table({"id": [1, 2], "x": [0.0, 0.0]}))
        self.put("b.parquet", pa.table({"id": [3, 4], "x": [5.0, 7.0]}))
        self.import_folder()
        for condition, ids in [("x IN (0.0, 5.0)", [1, 2, 3]), ("x IN (0, 7)", [1, 2, 4]), ("x NOT IN (0.0, 5.0)", [4])]:
            for table in self.load(), self.load(warehouse="plain"):
                self.assertCountEqual([row["id"] for row in rows_of(table.scan(condition))], ids)
        with_infinity = rows_of(self.load().scan(In("x", [0.0, float("inf")])))
        self.assertCountEqual([row["id"] for row in with_infinity], [1, 2])

    def test_a_filter_on_a_path_column_that_is_not_selected_is_refused_even_with_manifests(self) -> None:
        self.import_too_many_to_copy("area=west/a.parquet", pa.table({"id": [1]}))
        for tables in [catalog(), catalog(warehouse="manifests")]:
            table = tables.load_table(self.identifier)
            with self.assertRaisesRegex(BadRequestError, "Add area to selected_fields"):
                rows_of(table.scan("area = 'west'", selected_fields=("id",)))
            self.assertEqual(rows_of(table.scan("area = 'west' and id > 0")), [{"id": 1, "area": "west"}])

    def test_plain_manifests_lead_pyiceberg_to_a_path_column_that_is_not_selected(self) -> None:
        self.put("area=west/a.parquet", pa.table({"id": [1]}))
        self.import_folder()
        self.assertEqual(rows_of(self.load(warehouse="plain").scan("area = 'west'", selected_fields=("id",))), [{"id": 1}])

    def test_a_failed_import_leaves_no_table(self) -> None:
        self.put("a.parquet", pa.table({"id": [1]}))
        self.put("b.parquet", pa.table({"id": ["text"]}))
        with self.assertRaisesRegex(RuntimeError, "b.parquet"):
            self.import_folder()
        self.assertFalse(catalog().table_exists(self.identifier))

    def test_a_folder_that_another_format_governs_is_refused(self) -> None:
        self.put("day=1/a.parquet", pa.table({"id": [1]}))
        self.put("_delta_log/0.checkpoint.parquet", pa.table({"id": [1]}))
        with self.assertRaisesRegex(RuntimeError, "decides which of its rows are live"):
            self.import_folder()

    def test_a_file_with_other_field_ids_is_not_served_until_it_is_rewritten(self) -> None:
        self.create([], a="long", b="long")
        swapped = pa.schema([pa.field(name, pa.int64(), metadata={"PARQUET:field_id": n}) for name, n in ["a2", "b1"]])
        file = self.put("swapped.parquet", pa.table({"a": [1], "b": [2]}, swapped))
        call("POST", self.path + "/commits", {"request_id": "1", "files": [file]})
        with self.assertRaisesRegex(BadRequestError, "another field id"):
            rows_of(self.load().scan())
        with self.assertRaisesRegex(FileNotFoundError, "would-be-misread"):
            rows_of(self.load(warehouse="manifests").scan())
        call("POST", self.path + "/compact", {"purge": True})
        self.assertEqual(rows_of(self.load().scan()), [{"a": 1, "b": 2}])

    def test_a_column_with_no_value_is_read_as_null_whatever_its_type(self) -> None:
        self.create(["id"], id="long", note="string")
        kinds = [pa.float64(), pa.null(), pa.int32()]
        for number, kind in enumerate(kinds):
            self.put(f"b{number}.parquet", pa.table({"id": [number, number + 10], "note": pa.nulls(2, kind)}))
        call("POST", self.path + "/commits", {"request_id": "1", "files": list(map(str, self.folder.iterdir()))})
        self.write([{"id": -1, "note": "late"}])
        self.write([{"id": number + 10} for number in range(len(kinds))], "deletes")
        rows = [{"id": -1, "note": "late"}, *({"id": number, "note": None} for number in range(len(kinds)))]
        for warehouse in "default", "files", "manifests":
            with self.subTest(warehouse):
                table = self.load(warehouse=warehouse)
                self.assertCountEqual(rows_of(table.scan()), rows)
                self.assertCountEqual(rows_of(table.scan("note is null")), rows[1:])
                self.assertCountEqual(table.to_polars().filter(polars.col("id") < 9).collect().to_dicts(), rows)

    def test_integers_that_a_missing_one_made_double_are_read_as_integers(self) -> None:
        self.create([], id="long", parcels="long")
        self.put("a.parquet", pa.table({"id": [1], "parcels": [5]}))
        self.put("b.parquet", pa.table({"id": [2, 3], "parcels": [6.0, None]}))
        call("POST", self.path + "/commits", {"request_id": "1", "files": list(map(str, self.folder.iterdir()))})
        rows = [{"id": 1, "parcels": 5}, {"id": 2, "parcels": 6}, {"id": 3, "parcels": None}]
        for warehouse in "default", "files", "manifests":
            with self.subTest(warehouse):
                table = self.load(warehouse=warehouse)
                self.assertCountEqual(rows_of(table.scan()), rows)
                self.assertEqual(rows_of(table.scan("parcels = 6")), rows[1:2])

    def test_an_int96_time_is_filtered_by_its_microsecond(self) -> None:
        times = pa.table({"id": [1, 2], "at": pa.array([1_001, -999], pa.timestamp("ns", "UTC"))})
        pq.write_table(times, self.put("a.parquet", times), use_deprecated_int96_timestamps=True)
        self.import_folder()
        for warehouse in "default", "manifests", "plain":
            for number, time in (1, "1970-01-01T00:00:00.000001"), (2, "1969-12-31T23:59:59.999999"):
                with self.subTest(warehouse, time=time):
                    rows = rows_of(self.load(warehouse=warehouse).scan(f"at = '{time}+00:00'"))
                    self.assertEqual([row["id"] for row in rows], [number])

    def test_a_purge_rewrites_types_that_a_client_cannot_read(self) -> None:
        kinds = [pa.timestamp("us", "Europe/Berlin"), pa.duration("us"), pa.binary(2), pa.uint8(), pa.int32()]
        for number, kind in enumerate(kinds):
            with self.subTest(kind):
                self.setUp()
                file = self.put("a.parquet", pa.table({"v": pa.array([b"ab" if number == 2 else 1], kind)}))
                self.import_folder()
                call("POST", self.path + "/compact", {"purge": True})
                scan = self.load().scan()
                self.assertEqual(len(rows_of(scan)), 1)
                kept = any(task.file.file_path.endswith(file) for task in scan.plan_files())
                self.assertEqual(kept, kind == pa.int32())

    def test_added_files_stay_the_users(self) -> None:
        data = pa.table({"id": [1]})
        table = catalog().create_table(self.identifier, data.schema)
        files = [self.put("a.parquet", data), self.put("b.parquet", data)]
        table.add_files(files)
        call("POST", self.path + "/compact")
        self.expire_history()
        self.assertEqual(rows_of(self.load().scan()), [{"id": 1}] * 2)
        self.assertTrue(all(map(os.path.exists, files)))
