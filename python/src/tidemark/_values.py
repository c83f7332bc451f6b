"""Converts a column by the table's type. Arrow's own guess would go by the first value, and cut the others to fit."""

import itertools
import math
import sys
from collections.abc import Mapping, Sequence, Set, ValuesView
from dataclasses import dataclass, replace
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from types import NoneType
from typing import Any
from uuid import UUID

import pyarrow as pa

from ._column_types import name_of
from ._errors import TidemarkError

# Beyond this a float may stand for a neighbour of the integer that was meant.
WHOLE_FLOATS = 2**53
# What rounds to infinity in 32 bits.
FLOAT_OVERFLOW = 2.0**128 - 2.0**103

# Arrow converts these exactly or refuses them, so they need no look at each value.
SAFE_CLASSES = {
    pa.large_string(): str,
    pa.large_binary(): bytes,
    pa.int32(): int,
    pa.int64(): int,
    pa.float64(): float,
    pa.bool_(): bool,
    pa.date32(): date,
}


@dataclass(frozen=True)
class Target:
    """A column of the table, or a part of one."""

    path: str
    kind: pa.DataType
    # In a table with a key, a null that nobody gave would replace a value.
    keyed: bool
    nan_is_null: bool = False

    def convert(self, values: Sequence[Any]) -> pa.Array:
        """Raises `invalid` for a value that would not come back as it is."""
        try:
            if set(map(type, values)) <= {NoneType, SAFE_CLASSES.get(self.kind)} and not (
                self.nan_is_null and self.kind == pa.float64()
            ):
                return pa.array(values, self.kind)
            values = [None if self._is_missing(value) else value for value in map(_unwrapped, values)]
            if pa.types.is_struct(self.kind):
                return self._structs(values)
            if pa.types.is_nested(self.kind):
                return self._collections(values)
            if pa.types.is_integer(self.kind) and any(isinstance(v, datetime | time | timedelta) for v in values):
                return self._counted_times(values)
            return pa.array([None if value is None else self._exact(value) for value in values], self.kind)
        except (pa.ArrowException, ValueError, OverflowError) as error:
            raise self._refusal(f"one of its values: {error}") from error

    def check(self, given: pa.DataType) -> None:
        """The server judges a typed column, but takes a Parquet file's times with no zone for UTC."""
        if pa.types.is_dictionary(given):
            self.check(given.value_type)
        elif pa.types.is_timestamp(given) and pa.types.is_timestamp(self.kind):
            self._check_zone(given.tz is not None)
        elif pa.types.is_struct(given) and pa.types.is_struct(self.kind):
            for field in given:
                if known := self._field(field.name):
                    known.check(field.type)
        elif pa.types.is_nested(given) and pa.types.is_map(self.kind):
            for ours, theirs in zip(self.kind.field(0).type, _fields_of(given.field(0).type)):
                replace(self, kind=ours.type).check(theirs.type)
        elif pa.types.is_nested(given) and pa.types.is_list(self.kind):
            replace(self, kind=self.kind.value_type).check(given.field(0).type)

    def _is_missing(self, value: object) -> bool:
        pandas = sys.modules.get("pandas")
        if pandas and (value is pandas.NA or value is pandas.NaT):
            return True
        return self.nan_is_null and isinstance(value, float | Decimal) and math.isnan(value)

    def _exact(self, value: Any) -> object:
        kind, types = self.kind, pa.types
        match value:
            case bool():
                if types.is_boolean(kind):
                    return value
            case int() if types.is_integer(kind) or types.is_decimal(kind) or types.is_floating(kind):
                return value
            case float() if types.is_floating(kind):
                if kind == pa.float64() or not FLOAT_OVERFLOW <= abs(value) < math.inf:
                    return value
            case float() if types.is_integer(kind) and value.is_integer() and abs(value) < WHOLE_FLOATS:
                return int(value)
            case Decimal() if types.is_decimal(kind) and value.is_finite():
                return value
            case Decimal() if types.is_integer(kind) and value.is_finite() and value == int(value):
                return int(value)
            case str() if types.is_large_string(kind):
                return value
            case bytes() | bytearray() | memoryview() if kind in (pa.large_string(), pa.large_binary(), pa.uuid()):
                return bytes(value)
            case UUID() if kind == pa.uuid():
                return value.bytes
            case datetime():
                if types.is_timestamp(kind) and not getattr(value, "nanosecond", 0):
                    self._check_zone(value.utcoffset() is not None)
                    return value
            case date() if types.is_date(kind):
                return value
        raise self._misfit(value)

    def _check_zone(self, has_zone: bool) -> None:
        if self.kind.tz and not has_zone:
            raise self._refusal("a time with no zone. Give its zone, as by tzinfo=UTC or pandas' tz_localize")
        if has_zone and not self.kind.tz:
            raise self._refusal("a time with a zone. Convert it to the column's zone, and then remove the zone")

    def _counted_times(self, values: Sequence[Any]) -> pa.Array:
        """They keep their unit, which the server holds to that of the column's other numbers."""
        present = [value for value in values if value is not None]
        first = next(value for value in present if isinstance(value, datetime | time | timedelta))
        fine = any(getattr(value, name, None) for value in present for name in ("nanosecond", "nanoseconds"))
        unit = "ns" if fine else "us"
        family, kind = next(
            pair
            for pair in ((datetime, pa.timestamp(unit)), (time, pa.time64(unit)), (timedelta, pa.duration(unit)))
            if isinstance(first, pair[0])
        )
        zoned = isinstance(first, datetime) and first.tzinfo is not None
        for value in present:
            if not isinstance(value, family) or (getattr(value, "tzinfo", None) is not None) != zoned:
                raise self._misfit(value)
        return pa.array(values, pa.timestamp(unit, "UTC") if zoned else kind)

    def _structs(self, values: Sequence[Any]) -> pa.Array:
        """Has only the fields that are named, so that the server sees which are left out."""
        present = [value for value in values if value is not None]
        for value in present:
            if not isinstance(value, Mapping):
                raise self._misfit(value)
        names = list(dict.fromkeys(itertools.chain.from_iterable(present))) or [field.name for field in self.kind]
        fields = []
        for name in names:
            if (field := self._field(name)) is None:
                raise self._refusal(f"the field {name!r}")
            if self.keyed and any(name not in value for value in present):
                raise self._refusal(f"a dict that leaves out {name!r}. Give that field its value, or None")
            fields.append(field.convert([None if value is None else value.get(name) for value in values]))
        return pa.StructArray.from_arrays(fields, names, mask=_nulls(values))

    def _collections(self, values: Sequence[Any]) -> pa.Array:
        groups = [() if value is None else self._members(value) for value in values]
        offsets = pa.array(itertools.accumulate(map(len, groups), initial=0), pa.int32())
        members = list(itertools.chain.from_iterable(groups))
        if pa.types.is_list(self.kind):
            elements = replace(self, path=self.path + "[]", kind=self.kind.value_type).convert(members)
            return pa.ListArray.from_arrays(offsets, elements, mask=_nulls(values))
        for pair in members:
            if not isinstance(pair, tuple | list) or len(pair) != 2:
                raise self._misfit(pair)
        keys = replace(self, kind=self.kind.key_type).convert([key for key, _ in members])
        if keys.null_count:
            raise self._refusal("a null for a key")
        items = replace(self, kind=self.kind.item_type).convert([item for _, item in members])
        return pa.MapArray.from_arrays(offsets, keys, items, mask=_nulls(values))

    def _members(self, value: Any) -> Sequence[Any]:
        if isinstance(value, Mapping) and pa.types.is_map(self.kind):
            return list(value.items())
        if isinstance(value, list | tuple | Set | ValuesView | range) or getattr(value, "ndim", 0) > 0:
            return list(value)
        raise self._misfit(value)

    def _field(self, name: object) -> "Target | None":
        field = next((field for field in self.kind if field.name.lower() == str(name).lower()), None)
        return None if field is None else replace(self, path=f"{self.path}.{field.name}", kind=field.type)

    def _misfit(self, value: object) -> TidemarkError:
        return self._refusal(f"the {type(value).__name__} {value!r:.100}")

    def _refusal(self, what: str) -> TidemarkError:
        return TidemarkError(
            "invalid", f"Column {self.path!r} is {name_of(self.path, self.kind)}, and cannot take {what}"
        )


def _unwrapped(value: Any) -> Any:
    """Python's own value for a scalar of Arrow or NumPy, unless that would lose something."""
    if isinstance(value, pa.Scalar):
        return value.as_py()
    numpy = sys.modules.get("numpy")
    if numpy and value is numpy.ma.masked:
        return None
    if not numpy or not isinstance(value, numpy.generic):
        return value
    if isinstance(value, numpy.datetime64 | numpy.timedelta64) and isinstance(value.item(), int):
        # NumPy gives a bare number for nanoseconds.
        return pa.scalar(value).as_py()
    return value.item()


def _fields_of(kind: pa.DataType) -> list[pa.Field]:
    return [kind.field(position) for position in range(kind.num_fields)]


def _nulls(values: Sequence[object]) -> pa.Array:
    return pa.array([value is None for value in values], pa.bool_())
