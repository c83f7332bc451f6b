from datetime import UTC, date, datetime
from decimal import Decimal

import polars as pl
import pyarrow as pa
from cluster import TableTest, call, catalog, rows_of
from pyiceberg.exceptions import BadRequestError
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import LongType, NestedField, StringType

COLUMNS = {"n": "long", "at": "timestamptz", "day": "date", "price": "decimal(9,2)", "name": "string", "ok": "boolean"}
ROWS = [
    {"n": 0, "at": datetime(1970, 1, 1, tzinfo=UTC), "day": date(1970, 1, 1), "price": Decimal("0.00"), "name": "", "ok": False},
    {"n": -7, "at": datetime(1969, 12, 31, 23, tzinfo=UTC), "day": date(1969, 5, 1), "price": Decimal("-1.25"), "name": "a/b=é", "ok": True},
    {"n": 41, "at": datetime(2027, 1, 5, 9, tzinfo=UTC), "day": date(2027, 1, 5), "price": Decimal("12.50"), "name": "LHR", "ok": True},
    dict.fromkeys(COLUMNS),
]


class PartitionsTest(TableTest):
    def test_every_transform_gives_each_reader_the_same_rows(self) -> None:
        specs = [
            list(COLUMNS),
            ["day(at)", "month(day)", "truncate(10, n)", "truncate(100, price)", "truncate(1, name)"],
            ["hour(at)", "year(day)", "bucket(8, name)"],
        ]
        columns = [{"name": name, "type": kind} for name, kind in COLUMNS.items()]
        texts = [{name: value if value is None or name in ("n", "ok") else str(value) for name, value in row.items()} for row in ROWS]
        name = self.name
        for number, spec in enumerate(specs):
            self.name = f"{name}_{number}"
            self.identifier = f"default.{self.name}"
            self.path = f"/v1/tables/{self.name}"
            call("POST", "/v1/tables", {"name": self.name, "columns": columns, "partition_by": spec})
            self.write(texts)
            for table in [self.load(), self.load(warehouse="manifests"), self.load(warehouse="plain")]:
                self.assertEqual(len(table.spec().fields), len(spec))
                self.assertCountEqual(rows_of(table.scan()), ROWS)
                self.assert_planned(table.scan("at >= '2027-01-05T00:00:00+00:00'"), 1, [ROWS[2]])
                self.assert_planned(table.scan("name is null"), 1, [ROWS[3]])
                self.assertEqual(rows_of(table.scan("n = 0")), [ROWS[0]])
            self.assertEqual(len(table.inspect.partitions()), len(ROWS))
            self.assertCountEqual(pl.scan_iceberg(self.load()).collect().to_dicts(), ROWS)

    def test_it_creates_and_appends_to_a_partitioned_table_and_cannot_change_its_spec(self) -> None:
        schema = Schema(NestedField(7, "id", LongType()), NestedField(9, "depot", StringType()))
        spec = PartitionSpec(PartitionField(9, 1000, IdentityTransform(), "depot"))
        table = catalog(warehouse="upserts").create_table(self.identifier, schema, partition_spec=spec, properties={"tidemark.key": "id"})
        arrow = table.schema().as_arrow()
        table.append(pa.Table.from_pylist([{"id": 1, "depot": "a/b c"}, {"id": 2, "depot": None}], arrow))
        table.append(pa.Table.from_pylist([{"id": 2, "depot": "EDI"}], arrow))

        self.assertEqual(call("GET", f"/v1/tables/{self.name}")["partition_by"], ["depot"])
        for reader in [self.load(), self.load(warehouse="plain")]:
            self.assertCountEqual(rows_of(reader.scan()), [{"id": 1, "depot": "a/b c"}, {"id": 2, "depot": "EDI"}])
            self.assert_planned(reader.scan("depot = 'EDI'"), 1, [{"id": 2, "depot": "EDI"}])
        with self.assertRaisesRegex(BadRequestError, "set when it is created"):
            self.load().update_spec().remove_field("depot").commit()
