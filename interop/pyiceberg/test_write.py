from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from cluster import TableTest, call, catalog, rows_of
from pyiceberg.exceptions import BadRequestError, CommitFailedException
from pyiceberg.types import LongType

SCHEMA = pa.schema([pa.field("id", pa.string(), nullable=False), ("v", pa.int64())])


def rows(**values: int) -> pa.Table:
    return pa.Table.from_pylist([{"id": key, "v": value} for key, value in values.items()], SCHEMA)


class WriteTest(TableTest):
    def test_a_declared_upsert_is_read_back_at_once(self) -> None:
        table = catalog(warehouse="upserts").create_table(self.identifier, SCHEMA, properties={"tidemark.key": "id"})
        table.append(rows(a=1, b=1))
        first = table.current_snapshot()
        table.append(rows(b=2, c=2))
        for reader in [table, self.load(), self.load(warehouse="manifests")]:
            self.assertCountEqual(rows_of(reader.scan()), rows(a=1, b=2, c=2).to_pylist())
            self.assertCountEqual(rows_of(reader.scan(snapshot_id=first.snapshot_id)), rows(a=1, b=1).to_pylist())
        self.assertCountEqual(self.own_rows(first.sequence_number), rows(a=1, b=1).to_pylist())

    def test_under_latest_by_no_reader_sees_a_late_row(self) -> None:
        properties = {"tidemark.key": "id", "tidemark.latest-by": "v"}
        table = catalog(warehouse="upserts").create_table(self.identifier, SCHEMA, properties=properties)
        table.append(pa.concat_tables([rows(a=5, b=1), rows(a=4)]))
        first = table.current_snapshot()
        table.append(rows(a=3, b=2))
        with self.assertRaisesRegex(BadRequestError, "latest_by"):
            table.append(pa.Table.from_pylist([{"id": "c"}], SCHEMA))
        for reader in [self.load(), self.load(warehouse="manifests")]:
            self.assertCountEqual(rows_of(reader.scan()), rows(a=5, b=2).to_pylist())
            self.assertCountEqual(rows_of(reader.scan(snapshot_id=first.snapshot_id)), rows(a=5, b=1).to_pylist())

    def test_any_other_append_replaces_no_row(self) -> None:
        catalog().create_table(self.identifier, SCHEMA, properties={"tidemark.key": "id"}).append(rows(a=1))
        for table in [self.load(), self.load(warehouse="writers")]:
            with self.assertRaisesRegex(BadRequestError, "warehouse=upserts"):
                table.append(rows(a=2, b=2))
        self.assertEqual(self.own_rows(), rows(a=1).to_pylist())
        self.load(warehouse="writers,upserts").append(rows(a=3))
        self.assertEqual(self.own_rows(), rows(a=3).to_pylist())

    def test_writers_that_never_refresh_do_not_conflict_while_an_index_is_built(self) -> None:
        catalog().create_table(self.identifier, SCHEMA)

        def append(writer: int) -> None:
            table = catalog(writer % 2, warehouse="writers").load_table(self.identifier)
            for batch in range(5):
                table.append(rows(**{f"w{writer}b{batch}": batch}))

        with ThreadPoolExecutor(4) as pool:
            done = pool.map(append, range(4))
            self.index("id")
            list(done)
        self.assertEqual(len(self.own_rows()), 20)
        self.assertTrue(call("POST", self.path + "/indexes/by_id/verify", {})["exact"])

    def test_a_stale_overwrite_or_upsert_that_found_no_rows_conflicts(self) -> None:
        catalog().create_table(self.identifier, SCHEMA)
        first, overwriting, upserting = (self.load() for _ in range(3))
        first.append(rows(a=1))
        with self.assertRaises(CommitFailedException):
            overwriting.overwrite(rows(a=2), "id = 'a'")
        with self.assertRaises(CommitFailedException):
            upserting.upsert(rows(a=3), join_cols=["id"])
        self.assertEqual(self.own_rows(), rows(a=1).to_pylist())

    def test_an_append_that_notes_its_progress_is_not_rebased(self) -> None:
        table = catalog().create_table(self.identifier, SCHEMA)
        stale = self.load()
        table.append(rows(a=1), snapshot_properties={"offset": "1"})
        with self.assertRaises(CommitFailedException):
            stale.append(rows(b=1), snapshot_properties={"offset": "1"})
        self.assertEqual(self.load().current_snapshot().summary["offset"], "1")
        self.assertEqual(self.own_rows(), rows(a=1).to_pylist())

    def test_a_create_transaction_and_a_new_column(self) -> None:
        with catalog().create_table_transaction(self.identifier, SCHEMA) as transaction:
            transaction.append(rows(a=1))
            transaction.append(rows(b=2))
            self.assertFalse(catalog().table_exists(self.identifier))
        with self.load().update_schema() as update:
            update.add_column("w", LongType())
        expected = [{"id": "a", "v": 1, "w": None}, {"id": "b", "v": 2, "w": None}]
        self.assertCountEqual(rows_of(self.load().scan()), expected)

    def test_an_overwrite_is_refused_whole(self) -> None:
        table = catalog().create_table(self.identifier, SCHEMA)
        table.append(rows(a=1, b=1))
        with self.assertRaisesRegex(BadRequestError, "can only append"):
            table.overwrite(rows(c=1))
        with self.assertRaisesRegex(BadRequestError, "can only append"):
            self.load().delete("id = 'a'")
        self.assertCountEqual(self.own_rows(), rows(a=1, b=1).to_pylist())
