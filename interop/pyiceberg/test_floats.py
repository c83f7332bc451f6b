import math

import polars
import pyarrow as pa
from cluster import TableTest, catalog, rows_of
from pyiceberg.expressions import And, GreaterThan, In, LessThan, Not


class FloatsTest(TableTest):
    def test_manifests_lead_to_a_nan_that_statistics_hide(self) -> None:
        rows = pa.table({"id": [1, 2], "kg": [2.5, math.nan]})
        catalog().create_table(self.identifier, rows.schema).append(rows)
        table = self.load(warehouse="manifests")
        self.assertEqual([row["id"] for row in rows_of(table.scan("kg is nan"))], [2])
        self.assertEqual([row["id"] for row in rows_of(table.scan("kg = 2.5"))], [1])
        self.assertEqual(table.scan().count(), 2)
        self.assertEqual(table.to_polars().collect()["id"].to_list(), [1, 2])
        self.assertEqual(table.to_polars().select(polars.len()).collect().item(), 2)

    def test_infinite_literals(self) -> None:
        self.create([], id="long", kg="double")
        self.write([{"id": 1, "kg": 1.5}, {"id": 2, "kg": 2.5}])
        self.index("kg")
        for condition, ids in [
            (LessThan("kg", math.inf), [1, 2]),
            (LessThan("kg", -math.inf), []),
            (Not(GreaterThan("kg", math.inf)), [1, 2]),
            (And(GreaterThan("kg", -math.inf), LessThan("kg", 2.0)), [1]),
            (In("kg", [2.5, math.inf]), [2]),
        ]:
            scan = self.load().scan(condition)
            self.assertEqual([row["id"] for row in rows_of(scan)], ids)
            self.assertEqual(scan.count(), len(ids))
