"""Takes the frames of pandas, Polars, DuckDB and Arrow as they are."""

import sys
from collections.abc import Iterator, Mapping

import pyarrow as pa
import pyarrow.parquet as pq

# A server holds a whole part in its heap.
PART_BYTES = 16 << 20

PLAIN_TYPES = {
    "string": (pa.string(), pa.large_string(), pa.string_view()),
    "binary": (pa.binary(), pa.large_binary(), pa.binary_view()),
    "int": (pa.int8(), pa.int16(), pa.int32(), pa.uint8(), pa.uint16()),
    "long": (pa.int64(), pa.uint32()),
    "float": (pa.float32(),),
    "double": (pa.float64(),),
    "boolean": (pa.bool_(),),
    "date": (pa.date32(),),
    "uuid": (pa.uuid(),),
}


def as_arrow(frame: object) -> pa.Table:
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    if polars and isinstance(frame, polars.DataFrame):
        # Its own stream has categories in a form that Parquet's writer does not take.
        return frame.to_arrow()
    if pandas and isinstance(frame, pandas.DataFrame):
        # An index with no name only numbers the rows.
        named = [name for name in frame.index.names if name is not None and name not in frame.columns]
        return pa.Table.from_pandas(frame.reset_index(named) if named else frame, preserve_index=False)
    if isinstance(frame, list):
        raise TypeError("Give the rows by column: an Arrow table, a data frame, or a dict of lists")
    return pa.table(frame)


def parts_of(frame: object) -> Iterator[bytes]:
    """Parquet files that have its rows in order."""
    rows = as_arrow(frame)
    step = max(1, len(rows) * PART_BYTES // max(1, rows.nbytes))
    for start in range(0, max(1, len(rows)), step):
        sink = pa.BufferOutputStream()
        pq.write_table(rows.slice(start, step), sink)
        yield bytes(sink.getvalue())


def columns_of(frame: object) -> Mapping[str, str]:
    """The types of a frame's columns. A mapping of names to types is its own answer."""
    if isinstance(frame, Mapping) and all(isinstance(kind, str) for kind in frame.values()):
        return frame
    return {field.name: _type_of(field.name, field.type) for field in as_arrow(frame).schema}


def _type_of(column: str, kind: pa.DataType) -> str:
    if plain := next((name for name, kinds in PLAIN_TYPES.items() if kind in kinds), None):
        return plain
    if pa.types.is_dictionary(kind):
        return _type_of(column, kind.value_type)
    if pa.types.is_timestamp(kind):
        return "timestamptz" if kind.tz else "timestamp"
    if pa.types.is_decimal(kind):
        return f"decimal({kind.precision},{kind.scale})"
    if pa.types.is_map(kind):
        return f"map<{_type_of(column, kind.key_type)},{_type_of(column, kind.item_type)}>"
    if pa.types.is_list(kind) or pa.types.is_large_list(kind) or pa.types.is_fixed_size_list(kind):
        return f"list<{_type_of(column, kind.value_type)}>"
    if pa.types.is_struct(kind):
        fields = (f"`{field.name.replace('`', '``')}`:{_type_of(column, field.type)}" for field in kind)
        return f"struct<{','.join(fields)}>"
    raise TypeError(
        f"Column {column!r} has the type {kind}, which Tidemark lacks. Cast it, or name each column's type."
    )
