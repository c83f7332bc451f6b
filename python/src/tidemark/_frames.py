"""Takes the frames of pandas, Polars, DuckDB and Arrow, and dicts of columns."""

import contextlib
import sys
import weakref
from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import replace
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from ._column_types import name_of, parse
from ._types import TableInfo
from ._values import Target

# A server holds a whole part in its heap.
PART_BYTES = 16 << 20

# By their ids. A stream that has been read looks like one with no rows.
_read_streams: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


def parts_of(frame: object, table: TableInfo) -> Iterator[bytes]:
    """Parquet files that have its rows in order."""
    rows = _rows_for(table, frame)
    step = max(1, len(rows) * PART_BYTES // max(1, rows.nbytes))
    for start in range(0, max(1, len(rows)), step):
        sink = pa.BufferOutputStream()
        pq.write_table(rows.slice(start, step), sink)
        yield bytes(sink.getvalue())


def columns_of(frame: object) -> Mapping[str, str]:
    """The types of a frame's columns, for which no stream is read. A mapping of names to types is its own answer."""
    if isinstance(frame, Mapping) and all(isinstance(kind, str) for kind in frame.values()):
        return frame
    return {field.name: name_of(field.name, field.type) for field in _schema_of(frame)}


def _schema_of(frame: Any) -> pa.Schema:
    if (columns := _loose_columns(frame)) is not None:
        for name, values in columns:
            if isinstance(values, Iterator):
                raise TypeError(f"Finding the type of column {name!r} would use up its values. Give it as a list.")
        return pa.schema([(name, _guessed(values).type) for name, values in columns])
    if _is(frame, "duckdb", "DuckDBPyRelation"):
        return pa.table(frame.limit(0)).schema
    if isinstance(frame, pa.RecordBatchReader):
        return frame.schema
    return pa.schema(frame) if hasattr(frame, "__arrow_c_schema__") else _typed_rows(frame).schema


def _rows_for(table: TableInfo, frame: object) -> pa.Table:
    targets = {
        column["name"].lower(): Target(column["name"], parse(column["type"]), bool(table["key"]))
        for column in table["columns"]
    }
    if (columns := _loose_columns(frame)) is None:
        rows = _typed_rows(frame)
    else:
        arrays = [_converted(name, values, targets.get(name.lower())) for name, values in columns]
        rows = pa.Table.from_arrays(arrays, [name for name, _ in columns])
    for name, values in zip(rows.column_names, rows.columns):
        # pandas gives a column of nothing but NaT a type with no zone.
        if (target := targets.get(name.lower())) and values.null_count < len(values):
            target.check(values.type)
    return rows


def _loose_columns(frame: Any) -> list[tuple[str, Any]] | None:
    """The columns of a frame that may hold Python's objects, and None for any other."""
    if _is(frame, "pandas", "DataFrame"):
        # An index with no name only numbers the rows.
        named = [name for name in frame.index.names if name is not None and name not in frame.columns]
        return [(str(name), values) for name, values in (frame.reset_index(named) if named else frame).items()]
    if not isinstance(frame, Mapping):
        return None
    for name, values in frame.items():
        if (
            isinstance(values, str | bytes | bytearray | memoryview | Mapping)
            or not (isinstance(values, Iterable) or hasattr(values, "__arrow_c_array__"))
            or hasattr(values, "columns")
            or (isinstance(values, set | frozenset) and len(frame) > 1)
        ):
            raise TypeError(f"Column {name!r} is a {type(values).__name__}. Give a list, with a value for each row.")
    labels = [values.index for values in frame.values() if _is(values, "pandas", "Series")]
    if not all(other.equals(labels[0]) for other in labels):
        raise ValueError("These Series have different indexes. Align them in a DataFrame, or give lists.")
    return [(str(name), values) for name, values in frame.items()]


def _converted(name: str, values: Any, target: Target | None) -> pa.Array | pa.ChunkedArray:
    """The server refuses a column that the table lacks."""
    if target is None or _has_own_type(values):
        return _guessed(values)
    listed = list(values)
    if not listed and isinstance(values, Iterator):
        raise ValueError(
            f"Column {name!r} is an iterator with no values, which may have been read before. Give a list."
        )
    of_pandas = _is(values, "pandas", "Series") or _is(values, "pandas", "Index")
    return replace(target, nan_is_null=of_pandas).convert(listed)


def _has_own_type(values: Any) -> bool:
    if _is(values, "polars", "Series"):
        return not values.dtype.is_object()
    if (dtype := getattr(values, "dtype", None)) is None:
        return isinstance(values, pa.ChunkedArray) or hasattr(values, "__arrow_c_array__")
    dtype = dtype.categories.dtype if hasattr(dtype, "categories") else dtype
    # Arrow ends NumPy's text at the first zero byte.
    return getattr(values, "ndim", 1) == 1 and not (_is(dtype, "numpy", "dtype") and dtype.kind in "OSU")


def _guessed(values: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if _is(values, "polars", "Series"):
        return values.to_arrow()
    return pa.array(list(values) if isinstance(values, Set) else values)


def _typed_rows(frame: Any) -> pa.Table:
    if isinstance(frame, list):
        raise TypeError("Give the rows by column: an Arrow table, a data frame, or a dict of lists")
    if _is(frame, "polars", "DataFrame"):
        if untyped := [name for name, dtype in frame.schema.items() if dtype.is_object()]:
            raise TypeError(f"Column {untyped[0]!r} holds Python's objects. Give the frame's to_dict().")
        # Its own stream has categories in a form that Parquet's writer does not take.
        return frame.to_arrow()
    if isinstance(frame, pa.Table | pa.RecordBatch):
        return pa.table(frame)
    return _read_once(frame)


def _read_once(stream: object) -> pa.Table:
    """A DuckDB result runs again, but has no rows then if it is over a stream."""
    read_before = id(stream) in _read_streams
    with contextlib.suppress(TypeError):
        _read_streams[id(stream)] = stream
    rows = None if read_before and isinstance(stream, pa.RecordBatchReader) else pa.table(stream)
    if rows is None or (read_before and not len(rows)):
        raise ValueError("These rows are a stream that has been read. Make it anew, or give them as an Arrow table.")
    if not len(rows):
        _read_streams.pop(id(stream), None)
    return rows


def _is(value: object, module: str, name: str) -> bool:
    """The client needs none of these libraries, and whoever has their values has imported them."""
    return module in sys.modules and isinstance(value, getattr(sys.modules[module], name))
