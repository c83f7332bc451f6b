"""Reads the two tables that RowPlansTest has made."""

import datetime
import unittest

from cluster import catalog, rows_of


class RowPlans(unittest.TestCase):
    def test_copied_rows_equal_those_of_the_real_files(self) -> None:
        for name in ("default.parcels", "default.followed"):
            table, real = catalog().load_table(name), catalog(1, warehouse="files").load_table(name)
            for columns in (("*",), ("status",), ("id", "day")):
                with self.subTest(table=name, columns=columns):
                    scan = table.scan("postcode = 'P7' and day >= '2027-01-03'", columns)
                    expected = rows_of(real.scan("postcode = 'P7' and day >= '2027-01-03'", columns))
                    self.assertTrue(all("/plans/rows-" in task.file.file_path for task in scan.plan_files()))
                    self.assertCountEqual(rows_of(scan), expected)
                    self.assertEqual(scan.count(), len(expected))
            self.assertIn({"id": 907, "day": datetime.date(2027, 1, 3)}, expected)
