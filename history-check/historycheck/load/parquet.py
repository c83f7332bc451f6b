"""The simplest Parquet file: one row group of plain, uncompressed, optional columns, with no field ids."""

import struct
from collections.abc import Sequence
from typing import Any

from ..record import Row
from .tables import TYPES

# A Thrift compact value: its type and its bytes.
_Value = tuple[int, bytes]

_PHYSICAL = {"long": 2, "string": 6}
_PLAIN, _RLE, _OPTIONAL, _UTF8 = 0, 3, 1, 0


def encode(rows: Sequence[Row]) -> bytes:
    content = b"PAR1"
    schema = [_struct({4: _text("row"), 5: _i32(len(TYPES))})]
    chunks = []
    for position, (name, kind) in enumerate(TYPES.items()):
        element = {1: _i32(_PHYSICAL[kind]), 3: _i32(_OPTIONAL), 4: _text(name)}
        schema.append(_struct(element | {6: _i32(_UTF8)} if kind == "string" else element))
        page = _page([row[position] for row in rows])
        start, size = _i64(len(content)), _i64(len(page))
        column = {1: element[1], 2: _list([_i32(_PLAIN), _i32(_RLE)]), 3: _list([_text(name)]), 4: _i32(0)}
        chunks.append(_struct({2: start, 3: _struct(column | {5: _i64(len(rows)), 6: size, 7: size, 9: start})}))
        content += page
    group = _struct({1: _list(chunks), 2: _i64(len(content) - 4), 3: _i64(len(rows))})
    _, footer = _struct({1: _i32(1), 2: _list(schema), 3: _i64(len(rows)), 4: _list([group])})
    return content + footer + struct.pack("<I", len(footer)) + b"PAR1"


def _page(values: Sequence[Any]) -> bytes:
    levels = b"".join(bytes([2, value is not None]) for value in values)  # a run of one for each row
    body = _sized(levels) + b"".join(
        _sized(value.encode()) if isinstance(value, str) else struct.pack("<q", value)
        for value in values
        if value is not None
    )
    data = _struct({1: _i32(len(values)), 2: _i32(_PLAIN), 3: _i32(_RLE), 4: _i32(_RLE)})
    return _struct({1: _i32(0), 2: _i32(len(body)), 3: _i32(len(body)), 5: data})[1] + body


def _sized(content: bytes) -> bytes:
    return struct.pack("<I", len(content)) + content


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def _i32(natural: int) -> _Value:
    return 5, _varint(2 * natural)


def _i64(natural: int) -> _Value:
    return 6, _varint(2 * natural)


def _text(ascii_text: str) -> _Value:
    return 8, _varint(len(ascii_text)) + ascii_text.encode()


def _list(under_15: list[_Value]) -> _Value:
    return 9, bytes([len(under_15) << 4 | under_15[0][0]]) + b"".join(content for _, content in under_15)


def _struct(fields: dict[int, _Value]) -> _Value:
    content, previous = b"", 0
    for number, (kind, value) in fields.items():
        content += bytes([(number - previous) << 4 | kind]) + value
        previous = number
    return 12, content + b"\0"
