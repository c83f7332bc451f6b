"""Every type and kind of filter through PyIceberg and Spark: the rows that Tidemark reads, or an error that says why not.

`ExtremesTest` runs this. The expected rows come from each engine's own evaluation of the filter on values in memory, since
engines differ on NaN and null.
"""

import json
import logging
import math
import os
import pathlib
import re
import subprocess
import unittest
from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa
from cluster import SERVERS, catalog
from extremes import Specimen, specimens
from pyiceberg import expressions as ex
from pyiceberg.expressions.visitors import bind
from pyiceberg.io.pyarrow import expression_to_pyarrow

REFUSAL = "compact --purge|only in the path"
logging.disable(logging.WARNING)


class ClientTest(unittest.TestCase):
    own_errors: dict[str, str]
    """By sample, how the client itself fails on a file that it cannot read."""

    def expect(self, specimen: Specimen, what: str, read: Callable[[], Any], right: Any) -> None:
        with self.subTest(specimen.name, what=what):
            try:
                got = read()
            except Exception as error:
                allowed = self.own_errors.get(specimen.name.removeprefix("extreme_"), REFUSAL)
                if not (specimen.imported and re.search(allowed, str(error))):
                    raise
            else:
                self.assertEqual(repr(got), repr(right))  # tells -0.0 from 0.0, and lets NaN equal itself


def is_finite(value: Any) -> bool:
    """No client can put another number in a plan's JSON. They fail if asked to."""
    return not isinstance(value, float) or math.isfinite(value)


class PyIcebergTest(ClientTest):
    own_errors = {
        "duration": "unsupported type",
        "json": "unsupported type",
        "fixed": "Cannot promote",
        "dictionary": "no kernel",
        "uuid": "no kernel",
    }

    @staticmethod
    def filters(column: pa.ChunkedArray) -> Iterator[ex.BooleanExpression]:
        if pa.types.is_nested(column.type):
            return
        yield from [ex.IsNull("v"), ex.NotNull("v")]
        if pa.types.is_floating(column.type):
            yield from [ex.IsNaN("v"), ex.NotNaN("v")]
        values = [value for value in column.to_pylist() if value is not None and is_finite(value)]
        for value in values:
            for compare in [ex.EqualTo, ex.NotEqualTo, ex.LessThan, ex.LessThanOrEqual, ex.GreaterThan, ex.GreaterThanOrEqual]:
                yield compare("v", value)
            if isinstance(value, str):
                yield from [ex.StartsWith("v", value[:1]), ex.NotStartsWith("v", value[:1])]
        if values:
            yield from [ex.In("v", values[1:]), ex.NotIn("v", values[:2]), ex.Not(ex.EqualTo("v", values[0]))]
            yield ex.Or(ex.EqualTo("v", values[-1]), ex.And(ex.IsNull("v"), ex.GreaterThan("id", 0)))

    def test_extremes(self) -> None:
        tables = catalog()
        for specimen in specimens():
            table, right = tables.load_table(f"default.{specimen.name}"), specimen.rows
            self.expect(specimen, "values", lambda: table.scan().to_arrow().sort_by("id")["v"].to_pylist(), right["v"].to_pylist())
            for condition in self.filters(right["v"]):
                # On a null, PyIceberg's negations are true if the file lacks the column, and false if it has it.
                if isinstance(condition, ex.NotEqualTo | ex.NotIn | ex.NotNaN | ex.NotStartsWith | ex.Not):
                    condition = ex.And(condition, ex.NotNull("v"))
                try:
                    matches = right.filter(expression_to_pyarrow(bind(table.schema(), condition, True), table.schema()))
                except pa.ArrowNotImplementedError:
                    continue  # Arrow compares no UUIDs
                for fields in [("id", "v"), ("id",)]:
                    scan = table.scan(condition, selected_fields=fields)
                    self.expect(specimen, f"{fields} where {condition}", lambda: sorted(scan.to_arrow()["id"].to_pylist()),
                                matches["id"].to_pylist())


def literal(scalar: pa.Scalar) -> str:
    """As Spark's SQL."""
    kind = scalar.type
    if not scalar.is_valid:
        return "NULL"
    if pa.types.is_timestamp(kind):
        return f"CAST(timestamp_micros({scalar.value}L) AS {'timestamp' if kind.tz else 'timestamp_ntz'})"
    if pa.types.is_date(kind):
        return f"date_from_unix_date({scalar.value})"
    if pa.types.is_binary(kind):
        return f"X'{scalar.as_py().hex()}'"
    if pa.types.is_map(kind):
        return "map(" + ", ".join(f"{literal(entry['key'])}, {literal(entry['value'])}" for entry in scalar.values) + ")"
    if pa.types.is_list(kind):
        return "array(" + ", ".join(map(literal, scalar.values)) + ")"
    if pa.types.is_struct(kind):
        return "named_struct(" + ", ".join(f"'{name}', {literal(scalar[name])}" for name in scalar) + ")"
    names = {"int32": "int", "int64": "bigint", "bool": "boolean", "extension<arrow.uuid>": "string"}
    return f"CAST('{scalar.as_py()}' AS {names.get(str(kind), str(kind).replace('decimal128', 'decimal'))})"


class SparkTest(ClientTest):
    own_errors = {"uint8": "Unsupported logical type", "uint16": "Unsupported logical type", "pages_v2": "Disable vectorized"}

    def setUp(self) -> None:
        launcher = pathlib.Path(__file__).parent.parent / "spark/run"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        self.spark = self.enterContext(subprocess.Popen([launcher, SERVERS[0]], cwd=os.environ["LAKE"], encoding="utf-8", **pipes))

    def sql(self, statement: str) -> list[list[str | None]]:
        print(statement, file=self.spark.stdin, flush=True)
        # A failed task can leave a log line on standard output.
        reply = json.loads(next(line for line in self.spark.stdout if line.startswith("{")))
        if "error" in reply:
            raise RuntimeError(reply["error"])
        return sorted(reply["rows"])

    @staticmethod
    def filters(column: pa.ChunkedArray) -> list[str]:
        values = [literal(value) for value in column.drop_null() if is_finite(value.as_py())]
        conditions = ["v IS NULL", "v IS NOT NULL", *(["v = 'NaN'", "v != 'NaN'"] if pa.types.is_floating(column.type) else [])]
        if values and not pa.types.is_nested(column.type):
            conditions += [f"v = {value}" for value in values] + [f"v < {values[-1]}"]
            conditions += [f"v {sign} {values[1]}" for sign in ["!=", "<=", ">"]]
            conditions += [f"v IN ({', '.join(values[1:])})", f"v NOT IN ({', '.join(values[:2])})"]
            conditions += ["v LIKE 'z%'", "v NOT LIKE 'a%'"] if pa.types.is_string(column.type) else []
        return conditions

    def test_extremes(self) -> None:
        for specimen in specimens():
            column, table = specimen.rows["v"], f"default.{specimen.name}"
            memory = "VALUES " + ", ".join(f"({i}, {literal(value)})" for i, value in enumerate(column)) + " AS t(id, v)"
            show = "SELECT id, CAST(v AS string) FROM "
            self.expect(specimen, "values", lambda: self.sql(show + table), self.sql(show + memory))
            conditions = self.filters(column)
            verdicts = self.sql(f"SELECT id, {', '.join(conditions)} FROM {memory}")
            right = sorted([condition, row[0]] for row in verdicts for condition, met in zip(conditions, row[1:]) if met == "true")
            query = " UNION ALL ".join(f"SELECT {i}, id FROM {table} WHERE {condition}" for i, condition in enumerate(conditions))
            self.expect(specimen, "filters", lambda: sorted([conditions[int(i)], id] for i, id in self.sql(query)), right)
