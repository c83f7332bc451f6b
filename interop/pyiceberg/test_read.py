import datetime
import decimal
import uuid
from typing import cast

import polars
import pyarrow as pa
from cluster import STORAGE, TableTest, call, catalog, rows_of
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError
from pyiceberg.expressions import EqualTo, GreaterThan, In, IsNull, LessThanOrEqual, StartsWith
from pyiceberg.table import StaticTable
from pyiceberg.types import StringType


class ReadTest(TableTest):
    def test_a_shipment_query_plans_only_its_files(self) -> None:
        self.create(["shipment_id"], shipment_id="string", postcode="string")
        for file in range(5):
            before = self.write([{"shipment_id": f"s{i * 5 + file}", "postcode": f"P{file}"} for i in range(20)])
        self.index("shipment_id")
        self.index("postcode")
        self.write([{"shipment_id": "s7", "postcode": "first"}, {"shipment_id": "s7", "postcode": None}])
        self.write([{"shipment_id": "s8"}], "deletes")
        s7 = EqualTo("shipment_id", "s7")

        table = self.load()
        [earlier] = [snapshot.snapshot_id for snapshot in table.snapshots() if snapshot.sequence_number == before]
        self.assert_planned(table.scan(EqualTo("shipment_id", "s8")), 0, [])
        self.assert_planned(table.scan(IsNull("postcode")), 1, [{"shipment_id": "s7", "postcode": None}])
        self.assertEqual(len(list(table.scan(In("shipment_id", ["s1", "s6", "s4"])).plan_files())), 2)
        self.assertEqual(len(list(table.scan(StartsWith("postcode", "P")).plan_files())), 5)
        self.assertEqual(table.scan(StartsWith("postcode", "P")).count(), 98)
        for _ in ["from the tail", "after compaction"]:
            table = self.load()
            self.assert_planned(table.scan(s7), 1, [{"shipment_id": "s7", "postcode": None}])
            self.assert_planned(table.scan(s7, snapshot_id=earlier), 1, [{"shipment_id": "s7", "postcode": "P2"}])
            static = StaticTable.from_metadata(table.metadata_location, STORAGE)
            for reader in [table, self.load(warehouse="manifests"), static]:
                self.assertCountEqual(rows_of(reader.scan()), self.own_rows())
                self.assertCountEqual(rows_of(reader.scan(snapshot_id=earlier)), self.own_rows(before))
            call("POST", self.path + "/compact")

        self.expire_history()
        with self.assertRaisesRegex(BadRequestError, "expired"):
            rows_of(table.scan(snapshot_id=earlier))
        self.assertCountEqual(rows_of(self.load().scan()), self.own_rows())

    def test_a_handle_stays_at_its_snapshot_until_it_is_refreshed(self) -> None:
        self.create([], id="long")
        table = self.load()
        rows: list[dict[str, int]] = []
        for number in range(3):
            self.write([{"id": number}])
            self.assertCountEqual(rows_of(table.scan()), rows)
            rows.append({"id": number})
            self.assertCountEqual(rows_of(table.refresh().scan()), rows)

    def test_an_older_handle_fails_rather_than_read_the_rows_of_a_newer_one(self) -> None:
        self.create(["id"], id="long")
        self.write([{"id": 1}])
        old = self.load()
        self.write([{"id": 1}, {"id": 2}])
        new = old.catalog.load_table(self.identifier)
        for read in [lambda: rows_of(old.scan()), lambda: old.scan("id = 2").count()]:
            with self.assertRaisesRegex(ValueError, "refresh-this-one"):
                read()
        self.assertEqual(rows_of(old.scan(snapshot_id=old.metadata.current_snapshot_id)), [{"id": 1}])
        call("POST", self.path + "/compact")
        for table in old.refresh(), new:
            self.assertEqual(table.scan().count(), 2)
            self.assertCountEqual(table.scan().to_polars()["id"], [1, 2])
            self.assertCountEqual(polars.scan_iceberg(table, snapshot_id=table.metadata.current_snapshot_id).collect()["id"], [1, 2])
        new.append(pa.table({"id": [3]}, new.schema().as_arrow()))
        self.assertEqual(rows_of(new.scan("id > 2")), [{"id": 3}])
        with self.assertRaisesRegex(ValueError, "refresh-this-one"):
            rows_of(old.scan())

    def test_a_scan_from_before_a_commit_of_its_handle_fails_and_polars_goes_on(self) -> None:
        self.create([], id="long")
        self.write([{"id": 1}])
        table = self.load()
        frame = table.to_polars()

        def set_a_property() -> None:
            self.write([{"id": 3}])
            table.transaction().set_properties(owner="me").commit_transaction()

        for rows, commit in [(2, lambda: table.append(pa.table({"id": [2]}, table.schema().as_arrow()))), (3, set_a_property)]:
            before = table.scan()
            commit()
            for read in before.to_arrow, before.count:
                with self.assertRaisesRegex(ValueError, "refresh-this-one"):
                    read()
            self.assertEqual(table.scan().count(), rows)
            self.assertCountEqual(table.scan().to_arrow()["id"].to_pylist(), range(1, rows + 1))
            for query in frame, table.to_polars():
                self.assertCountEqual(query.collect()["id"], range(1, rows + 1))
                self.assertEqual(query.filter(polars.col("id") == 2).collect().rows(), [(2,)])
                self.assertEqual(query.select(polars.len()).collect().item(), rows)

    def test_polars_fails_in_every_query_of_a_handle_that_may_be_old(self) -> None:
        self.create([], id="long")
        self.write([{"id": 1}])
        old, plain = self.load(), self.load(warehouse="plain")
        self.write([{"id": 2}])
        self.assertEqual(old.to_polars().collect().rows(), [(1,)])
        for table in old, plain:
            table.catalog.load_table(self.identifier)
        frame = old.to_polars()
        for query in [frame, frame.filter(polars.col("id") == 2), frame.select(polars.len()), frame.head(1), frame.tail(1)]:
            with self.assertRaisesRegex(polars.exceptions.SchemaError, "pass snapshot_id"):
                query.collect()
        with self.assertRaises(TypeError):
            polars.scan_iceberg(old, fast_deletion_count=True).select(polars.len()).collect()
        self.assertEqual(plain.to_polars().collect().rows(), [(1,)])

    def test_polars_tells_an_empty_handle_from_the_one_with_the_first_rows(self) -> None:
        self.create([], id="long")
        empty = self.load()
        self.assertEqual(empty.to_polars().filter(polars.col("id") == 1).collect().rows(), [])
        self.write([{"id": 1}])
        new = empty.catalog.load_table(self.identifier).to_polars()
        for query in new, new.filter(polars.col("id") == 1):
            self.assertEqual(query.collect().rows(), [(1,)])
        for query in empty.to_polars(), empty.to_polars().select(polars.len()):
            with self.assertRaises((IndexError, polars.exceptions.PolarsError)):
                query.collect()
        self.assertEqual(empty.refresh().to_polars().collect().rows(), [(1,)])

    def test_a_table_at_an_instant_needs_no_cookies(self) -> None:
        self.create([], id="long")
        tables = catalog()
        table = tables.load_table(f"{self.identifier}@{self.write([{'id': 1}])}")
        cast(RestCatalog, table.catalog)._session.cookies.clear()
        self.assertEqual(table.to_polars().collect().rows(), [(1,)])

    def test_a_handle_whose_cookies_are_lost_reads_no_later_snapshot(self) -> None:
        self.create([], id="long")
        self.write([{"id": 1}])
        table = self.load()
        cast(RestCatalog, table.catalog)._session.cookies.clear()
        self.assertEqual(rows_of(table.scan()), [{"id": 1}])
        self.write([{"id": 2}])
        with self.assertRaisesRegex(ValueError, "refresh-this-one"):
            rows_of(table.scan())

    def test_a_handle_of_a_dropped_table_does_not_read_the_next_of_its_name(self) -> None:
        self.create([], id="long", price="long")
        self.write([{"id": 1, "price": 10}])
        old = self.load()
        call("DELETE", self.path)
        self.create([], id="string", weight="long")
        self.write([{"id": "a", "weight": 77}])
        with self.assertRaisesRegex(BadRequestError, "made again"):
            old.to_polars().collect()
        new = old.catalog.load_table(self.identifier)
        for read in [lambda: rows_of(old.scan()), lambda: rows_of(old.scan(limit=1)), lambda: old.scan().count()]:
            with self.assertRaisesRegex(ValueError, "the-table-was-made-again"):
                read()
        for query in old.to_polars(), old.to_polars().select("price"):
            with self.assertRaisesRegex(polars.exceptions.SchemaError, "pass snapshot_id"):
                query.collect()
        self.assertEqual(rows_of(new.scan("id = 'a'")), [{"id": "a", "weight": 77}])
        self.assertEqual(new.scan().count(), 1)
        self.assertEqual(self.load().to_polars().collect().rows(), [("a", 77)])
        new.update_schema().add_column("note", StringType()).commit()
        self.assertEqual(rows_of(new.scan()), [{"id": "a", "weight": 77, "note": None}])

    def test_the_handle_from_a_creation_reads_its_own_table(self) -> None:
        tables, rows = catalog(), pa.table({"id": [1]})
        tables.create_namespace("n" + self.name)
        self.addCleanup(tables.drop_namespace, "n" + self.name)
        for name in self.identifier, f"n{self.name}.t":
            with self.subTest(name):
                old = tables.create_table(name, rows.schema)
                old.append(rows)
                tables.drop_table(name)
                table = tables.create_table(name, rows.schema)
                self.addCleanup(tables.drop_table, name)
                tables.create_table(name + "_neighbour", rows.schema).append(rows)
                self.addCleanup(tables.drop_table, name + "_neighbour")
                self.assertEqual(rows_of(table.scan()), [])
                with self.assertRaisesRegex(ValueError, "the-table-was-made-again"):
                    rows_of(old.scan())
                table.append(pa.table({"id": [2]}))
                self.assertEqual(rows_of(table.scan()), [{"id": 2}])

    def test_the_entries_of_a_table_with_a_deleted_row_are_listed(self) -> None:
        self.create(["id"], id="long")
        self.write([{"id": 1}, {"id": 2}])
        self.write([{"id": 1}], "deletes")
        inspect = self.load().inspect
        self.assertEqual([len(inspect.entries()), len(inspect.files()), len(inspect.delete_files())], [2, 2, 1])

    def test_filters_on_every_type(self) -> None:
        moment = datetime.datetime(2027, 1, 5, 10, 0, 0, 250)
        values = {
            "int": [-1, 0, 7],
            "long": [-(2**40), 0, 2**60 + 1],
            "double": [-1.5, 0.0, 0.1],
            "string": ["", "a", "\U0001f4e6"],
            "date": [datetime.date(1969, 12, day) for day in (1, 2, 3)],
            "timestamp": [moment.replace(second=s) for s in (1, 2, 3)],
            "timestamptz": [moment.replace(second=s, tzinfo=datetime.UTC) for s in (1, 2, 3)],
            "decimal(9,2)": [decimal.Decimal(text) for text in ("-1.10", "0.00", "2.50")],
        }
        for kind, ascending in values.items():
            with self.subTest(kind):
                self.setUp()
                self.create([], n="int", v=kind)
                for n, value in enumerate(ascending):
                    self.write([{"n": n, "v": value if isinstance(value, int | float) else str(value)}])
                self.index("v")
                table = self.load()
                for n, value in enumerate(ascending):
                    self.assert_planned(table.scan(EqualTo("v", value), ("n",)), 1, [{"n": n}])
                    lower = [{"n": m} for m in range(n + 1)]
                    self.assert_planned(table.scan(LessThanOrEqual("v", value), ("n",)), n + 1, lower)
                    higher = [{"n": m} for m in range(n + 1, 3)]
                    self.assertCountEqual(rows_of(table.scan(GreaterThan("v", value), ("n",))), higher)

    def test_reads_the_other_types(self) -> None:
        self.create([], u="uuid", b="binary", f="float", t="boolean", l="list<struct<a:int>>", m="map<string,long>")
        one = uuid.uuid4()
        self.write([{"u": str(one), "b": "NjE=", "f": 0.5, "t": True, "l": [{"a": 1}, None], "m": {"k": 2}}])
        self.index("b")
        expected = {"u": one, "b": b"61", "f": 0.5, "t": True, "l": [{"a": 1}, None], "m": [("k", 2)]}
        self.assertEqual(rows_of(self.load().scan(EqualTo("b", b"61"))), [expected])
