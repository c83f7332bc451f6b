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


def between(start: object = None, end: object = None) -> Match:
    """The end is exclusive. None leaves that side open."""
    # The maximum of an empty column is such a value, and a deletion up to it must not take everything.
    for side in start, end:
        if side is not None and to_json(side) is None:
            raise ValueError(f"A range cannot end at the missing value {side!r}. Give None to leave that side open.")
    return Match({"from": start, "to": end})


def above(value: object) -> Match:
    """Greater than the value."""
    return Match({"above": _present(value)})


def through(start: object, end: object) -> Match:
    """Both ends are inclusive. None leaves the start open."""
    return Match({"from": None if start is None else _present(start), "through": _present(end)})


def _present(end: object) -> object:
    if to_json(end) is None:
        raise ValueError(f"A range cannot end at the missing value {end!r}.")
    return end


def is_null() -> Match:
    return Match({"is_null": True})
