"""A column of each Parquet type at its extremes, and tables that hold them."""

import dataclasses
import decimal
import io
import math
import os
import pathlib
import uuid
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import requests
from cluster import SERVERS, call

PARQUET = "application/vnd.apache.parquet"
FIRST_MICROS, LAST_MICROS = -62_135_596_800_000_000, 253_402_300_799_999_999
FLOATS = [-math.inf, -0.0, 0.0, 0.25, 1.5, math.inf, math.nan]
TEXTS = ["", "a", "\uffff", "\U0001f600", "z" * 100]
BYTES = [b"", b"\x00", b"\x7f\xff", b"\x80"]
UUIDS = [b"\x00" * 16, b"\x7f" * 16, b"\x80" * 16, b"\xff" * 16]


def integers(kind: pa.DataType) -> pa.Array:
    half = 1 << (kind.bit_width - 1)
    return pa.array([-half, -1, 0, half - 1] if pa.types.is_signed_integer(kind) else [0, half - 1, half, 2 * half - 1], kind)


def decimals(precision: int, scale: int) -> pa.Array:
    most = "9" * precision
    digits = ["-" + most, "-1", "0", most]
    return pa.array([decimal.Decimal(f"{number}e-{scale}") for number in digits], pa.decimal128(precision, scale))


def times(unit: str, zone: str | None) -> pa.Array:
    values = {
        "ms": [FIRST_MICROS // 1000, -1, 0, LAST_MICROS // 1000],
        "us": [FIRST_MICROS, -1, 0, LAST_MICROS],
        "ns": [-9_223_372_036_854_775_000, -1000, 0, 9_223_372_036_854_775_000],
    }
    return pa.array(values[unit], pa.timestamp(unit, zone))


@dataclasses.dataclass
class Sample:
    """`column_type` is the table's, where it is not the file's own. `options` are those of the file's writer."""

    values: pa.Array
    column_type: str | None = None
    options: dict[str, Any] = dataclasses.field(default_factory=dict)


INT96 = {"use_deprecated_int96_timestamps": True}
POINT = pa.struct([("x", pa.int32()), ("at", pa.timestamp("us", "UTC"))])
SAMPLES = {
    **{name: Sample(integers(pa.type_for_alias(name))) for name in "int8 int16 int32 int64 uint8 uint16 uint32 uint64".split()},
    **{name: Sample(pa.array(FLOATS).cast(name)) for name in ["float16", "float32", "float64"]},
    **{f"decimal{p}": Sample(decimals(p, s)) for p, s in [(9, 2), (18, 0), (38, 38)]},
    **{f"decimal{p}_integer": Sample(decimals(p, 2), options={"store_decimal_as_integer": True}) for p in [9, 18]},
    **{f"timestamp_{unit}": Sample(times(unit, None)) for unit in ["ms", "us", "ns"]},
    **{f"timestamptz_{unit}": Sample(times(unit, "UTC")) for unit in ["ms", "us", "ns"]},
    "int96": Sample(times("ns", "UTC"), options=INT96),
    "int96_far": Sample(times("us", "UTC"), options=INT96),
    "date": Sample(pa.array([-719_162, -1, 0, 2_932_896], pa.date32())),
    "time_ms": Sample(pa.array([0, 86_399_999], pa.time32("ms"))),
    "time_us": Sample(pa.array([0, 86_399_999_999], pa.time64("us"))),
    "time_ns": Sample(pa.array([0, 86_399_999_999_000], pa.time64("ns"))),
    "duration": Sample(pa.array([-1, 0, 1 << 40], pa.duration("us"))),
    "boolean": Sample(pa.array([False, True])),
    "string": Sample(pa.array(TEXTS)),
    "dictionary": Sample(pa.array(TEXTS).dictionary_encode()),
    "json": Sample(pa.array(["1", "{}"], pa.json_())),
    "binary": Sample(pa.array(BYTES)),
    "fixed": Sample(pa.array(UUIDS, pa.binary(16))),
    "uuid": Sample(pa.array(UUIDS, pa.uuid())),
    "hidden_nan": Sample(pa.array([1.5, math.nan, 0.5, 2.5])),
    "null": Sample(pa.nulls(2)),
    "int_as_long": Sample(integers(pa.int32()), "long"),
    "long_as_int": Sample(integers(pa.int32()).cast("int64"), "int"),
    "float_as_double": Sample(pa.array([*FLOATS, 0.1], pa.float32()), "double"),
    "decimal_widened": Sample(decimals(9, 2), "decimal(38,2)", {"store_decimal_as_integer": True}),
    "bytes_as_string": Sample(pa.array(TEXTS).cast("binary"), "string"),
    "delta": Sample(integers(pa.int64()), options={"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}),
    "split": Sample(pa.array(FLOATS), options={"use_dictionary": False, "use_byte_stream_split": True}),
    "pages_v2": Sample(pa.array([False, True]), options={"data_page_version": "2.0"}),
    "list": Sample(pa.array([[], [None, 1]])),
    "list_of_items": Sample(pa.array([[], [None, 1]]), options={"use_compliant_nested_type": False}),
    "list_of_ms": Sample(pa.array([[-1, 1]], pa.list_(pa.timestamp("ms", "UTC")))),
    "map": Sample(pa.array([[], [("a", None), ("b", 1)]], pa.map_(pa.string(), pa.int64()))),
    "struct": Sample(pa.array([{"x": None, "at": None}, {"x": 1, "at": -1}], POINT)),
    "struct_grown": Sample(pa.array([{"x": None}, {"x": 1}]), "struct<y:string,x:long>"),
}


# By type, the values of a column that only the files' paths hold.
PATH_VALUES = {
    "string": ["", "west", "z"],
    "long": ["-1", "0", "7"],
    "boolean": ["false", "true"],
    "date": ["1970-01-01", "2027-01-05"],
    "timestamptz": ["1969-12-31T23:59:59.999999Z", "2027-01-05T10:00:00Z"],
    "timestamp": ["1969-12-31T23:59:59.999999", "2027-01-05T10:00:00"],
    "decimal(9,2)": ["-0.01", "12.50"],
    "uuid": [str(uuid.UUID(bytes=value)) for value in UUIDS[1:3]],
    "double": ["-0.5", "1.5"],
}


@dataclasses.dataclass
class Specimen:
    """A table of `id` and `v`, with the rows that Tidemark itself reads. Only an imported one may be refused."""

    name: str
    rows: pa.Table
    imported: bool


def scan(table: str) -> pa.Table:
    reply = requests.get(f"{SERVERS[0]}/v1/tables/{table}/rows", headers={"Accept": PARQUET})
    reply.raise_for_status()
    return pq.read_table(io.BytesIO(reply.content)).sort_by("id")


def create(table: str, column_type: str) -> None:
    columns = [{"name": "id", "type": "long"}, {"name": "v", "type": column_type}]
    call("POST", "/v1/tables", {"name": table, "columns": columns})
    if "<" not in column_type:
        call("POST", f"/v1/tables/{table}/indexes", {"name": "by_v", "columns": ["v"]})
        call("GET", f"/v1/tables/{table}/indexes/by_v?wait_ms=60000")


def commit(table: str, **contents: list[str]) -> None:
    call("POST", f"/v1/tables/{table}/commits", {"request_id": uuid.uuid4().hex, **contents})


def specimens() -> list[Specimen]:
    """The tables that running this file has made."""
    return [Specimen(name, scan(name), imported=not name.endswith("_own")) for name in call("GET", "/v1/tables")["tables"]]


def register(table: str, column_type: str | None, files: dict[str, pa.Table], **options: Any) -> str:
    """Row groups are tiny, so that clients skip by statistics. Returns the column's type."""
    paths = [pathlib.Path(os.environ["LAKE"], table, name) for name in files]
    for path, rows in zip(paths, files.values()):
        path.parent.mkdir(parents=True)
        pq.write_table(rows, path, row_group_size=2, **options)
    column_type = column_type or call("GET", f"/v1/columns?file={paths[0]}")["columns"][1]["type"]
    create(table, column_type)
    commit(table, files=list(map(str, paths)))
    return column_type


def write(table: str, column_type: str, file: pathlib.Path) -> None:
    create(table, column_type)
    upload = requests.post(f"{SERVERS[0]}/v1/tables/{table}/parts", file.read_bytes(), headers={"Content-Type": PARQUET})
    commit(table, parts=[upload.json()["part"]])


def make_tables() -> None:
    """Each sample in place, each type as Tidemark writes it, and columns that files lack or hold out of order."""
    written = set()
    for name, sample in SAMPLES.items():
        table = f"extreme_{name}"
        values = pa.concat_arrays([sample.values, pa.nulls(1, sample.values.type)])
        files = {"0.parquet": pa.table({"id": range(len(values)), "v": values})}
        column_type = register(table, sample.column_type, files, **sample.options)
        if column_type not in written:
            written.add(column_type)
            write(f"{table}_own", column_type, pathlib.Path(os.environ["LAKE"], table, "0.parquet"))
    for column_type, texts in PATH_VALUES.items():
        files = {f"v={text}/0.parquet": pa.table({"id": [i]}) for i, text in enumerate([*texts, "__HIVE_DEFAULT_PARTITION__"])}
        register("extreme_path_" + column_type.partition("(")[0], column_type, files)
    register("extreme_reordered", "long", {"0.parquet": pa.table({"v": [7, 8], "id": [0, 1]})})


if __name__ == "__main__":
    make_tables()
