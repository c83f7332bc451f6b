"""A lookup's conditions. A value for several columns is a tuple, and no comparison matches null."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from ._json import to_json


@dataclass(frozen=True)
class Match:
    fields: Mapping[str, object]

    def __post_init__(self) -> None:
        for value in self.fields.values():
            _refuse_frame(value)


def _refuse_frame(value: object) -> None:
    """A frame yields its columns or their names, and not its rows."""
    if hasattr(value, "columns") and len(getattr(value, "shape", ())) == 2:
        raise TypeError("A condition cannot take a whole table. Give one of its columns, or its rows as tuples.")


def equals(value: object) -> Match:
    return Match({"equals": value})


def one_of(values: Iterable[object]) -> Match:
    if isinstance(values, str | bytes):
        raise TypeError("one_of takes several values. Use equals for one.")
    _refuse_frame(values)
    return Match({"in": list(values)})


def prefix(start: object) -> Match:
    return Match({"prefix": start})


def contains(part: object) -> Match:
    """Text that has this anywhere in it. A lookup needs an index on trigrams."""
    return Match({"contains": part})


def between(start: object = ..., end: object = ...) -> Match:
    """The end is exclusive. A side that is left out is open."""
    return Match(_ends({"from": start, "to": end}) or {"unbounded": True})


def above(value: object) -> Match:
    """Greater than the value."""
    return Match(_ends({"above": value}))


def through(start: object = ..., end: object = ...) -> Match:
    """Both ends are inclusive. A side that is left out is open."""
    return Match(_ends({"from": start, "through": end}) or {"unbounded": True})


def _ends(ends: Mapping[str, object]) -> dict[str, object]:
    """The maximum of an empty column is a missing value, and a deletion up to it must not take everything."""
    given = {name: value for name, value in ends.items() if value is not ...}
    for value in given.values():
        if to_json(value) is None:
            raise ValueError(f"A range cannot end at the missing value {value!r}. Leave a side out to leave it open.")
    return given


def is_null() -> Match:
    return Match({"is_null": True})
