"""A query's filters. `&`, `|` and `~` join them, and nulls are treated as in SQL."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NoReturn

from ._match import Match


@dataclass(frozen=True)
class Filter:
    fields: Mapping[str, object]

    def __and__(self, other: "Filter") -> "Filter":
        return Filter({"and": [*self._parts("and"), *other._parts("and")]})

    def __or__(self, other: "Filter") -> "Filter":
        return Filter({"or": [*self._parts("or"), *other._parts("or")]})

    def __invert__(self) -> "Filter":
        return Filter({"not": self.fields})

    def __bool__(self) -> NoReturn:
        raise TypeError("Join filters with &, | and ~. Python's and, or and not would drop one of them.")

    def _parts(self, word: str) -> list[object]:
        """A long chain must not become as deep a filter."""
        parts = self.fields.get(word)
        return parts if isinstance(parts, list) else [self.fields]


def where(column: str, match: Match) -> Filter:
    """The column may be anything that an index takes, such as `lower(name)` or `barcodes[]`."""
    return Filter({"column": column, **match.fields})
