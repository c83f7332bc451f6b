"""Our own client with NumPy and pandas, which only this Python has."""

import datetime
import pathlib
import sys

import numpy
import pandas
import polars
import pyarrow as pa
from cluster import SERVERS, TableTest

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "python/src"))
import tidemark


class ClientValuesTest(TableTest):
    def test_conditions_take_the_values_of_data_frames(self) -> None:
        self.create([], day="date", at="timestamp", text="string")
        self.write([{"day": "2027-01-01", "at": "2027-01-01T00:00:00", "text": "NaT"}, {}])
        for columns in ["day"], ["at"], ["text", "day"]:
            self.index(*columns)
        table = self.enterContext(tidemark.Client(SERVERS)).table(self.name)
        for index, values, found in [
            ("by_day", [numpy.datetime64("2027-01-01", unit) for unit in "YMD"], 1),
            ("by_at", [numpy.datetime64("2027-01-01", unit) for unit in ["h", "m", "s", "ns"]], 1),
            ("by_at", [datetime.date(2027, 1, 1), *(numpy.datetime64("2027-01-01", unit) for unit in "YMD")], 1),
            ("by_at", [datetime.date(2026, 12, 31), pandas.Timestamp.min.to_datetime64()], 0),
            ("by_text_day", [pandas.NA, pandas.NaT, numpy.datetime64("NaT", "D"), numpy.ma.masked], 0),
            ("by_text_day", [kind(["NaT", "2027-01-01"]) for kind in [pandas.Series, polars.Series, pa.array]], 1),
        ]:
            for value in values:
                with self.subTest(index=index, value=value):
                    self.assertEqual(table.index(index).count(tidemark.one_of([value])), found)
        for start in datetime.date(2027, 1, 1), pandas.Timestamp.min, pandas.Timestamp.min.to_datetime64():
            self.assertEqual(table.index("by_at").count(tidemark.between(start, datetime.date(2027, 1, 2))), 1)

    def test_a_missing_value_does_not_open_a_range(self) -> None:
        of_frames = pandas.NA, pandas.NaT, numpy.datetime64("NaT", "D"), numpy.ma.masked, pa.scalar(None, pa.int8())
        for missing in None, *of_frames:
            for ends in (1, missing), (missing, 1):
                with self.subTest(ends), self.assertRaisesRegex(ValueError, "missing"):
                    tidemark.between(*ends)

    def test_a_whole_frame_is_no_value(self) -> None:
        for frame in (kind({"text": ["a"]}) for kind in [pandas.DataFrame, polars.DataFrame, pa.table]):
            for condition in tidemark.equals, tidemark.one_of, tidemark.prefix:
                with self.subTest(frame=type(frame)), self.assertRaisesRegex(TypeError, "whole table"):
                    condition(frame)
