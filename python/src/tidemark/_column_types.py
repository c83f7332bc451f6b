"""Tidemark's types, as their names spell them, and those of Arrow that they stand for."""

import re
from collections import deque

import pyarrow as pa

# The first of each is the one that values are sent as.
PLAIN_TYPES = {
    "string": (pa.large_string(), pa.string(), pa.string_view()),
    "binary": (pa.large_binary(), pa.binary(), pa.binary_view()),
    "int": (pa.int32(), pa.int8(), pa.int16(), pa.uint8(), pa.uint16()),
    "long": (pa.int64(), pa.uint32()),
    "float": (pa.float32(),),
    "double": (pa.float64(),),
    "boolean": (pa.bool_(),),
    "date": (pa.date32(),),
    "timestamp": (pa.timestamp("us"),),
    "timestamptz": (pa.timestamp("us", "UTC"),),
    "uuid": (pa.uuid(),),
}

TOKEN = re.compile(r"`(?:[^`]|``)*`|[<>(),:]|[^\s<>(),:]+")


def name_of(column: str, kind: pa.DataType) -> str:
    if plain := next((name for name, kinds in PLAIN_TYPES.items() if kind in kinds), None):
        return plain
    if pa.types.is_dictionary(kind):
        return name_of(column, kind.value_type)
    if pa.types.is_timestamp(kind):
        return "timestamptz" if kind.tz else "timestamp"
    if pa.types.is_decimal(kind):
        return f"decimal({kind.precision},{kind.scale})"
    if pa.types.is_map(kind):
        return f"map<{name_of(column, kind.key_type)},{name_of(column, kind.item_type)}>"
    if pa.types.is_list(kind) or pa.types.is_large_list(kind) or pa.types.is_fixed_size_list(kind):
        return f"list<{name_of(column, kind.value_type)}>"
    if pa.types.is_struct(kind):
        fields = (f"`{field.name.replace('`', '``')}`:{name_of(column, field.type)}" for field in kind)
        return f"struct<{','.join(fields)}>"
    raise TypeError(
        f"Column {column!r} has the type {kind}, which Tidemark lacks. Cast it, or name each column's type."
    )


def parse(name: str) -> pa.DataType:
    """Takes a name that a server has given."""
    return _next_type(deque(TOKEN.findall(name)))


def _next_type(tokens: deque[str]) -> pa.DataType:
    word = tokens.popleft()
    if word in PLAIN_TYPES:
        return PLAIN_TYPES[word][0]
    parts = []
    while tokens.popleft() not in ">)":
        if word == "decimal":
            parts.append(int(tokens.popleft()))
        elif word == "struct":
            name, _colon = tokens.popleft(), tokens.popleft()
            parts.append(pa.field(name[1:-1].replace("``", "`") if name[0] == "`" else name, _next_type(tokens)))
        else:
            parts.append(_next_type(tokens))
    return (
        pa.struct(parts)
        if word == "struct"
        else {"decimal": pa.decimal128, "list": pa.list_, "map": pa.map_}[word](*parts)
    )
