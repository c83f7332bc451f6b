"""The keys that a row has in an index, and those of them that a lookup asks for."""

from collections.abc import Callable
from itertools import product
from typing import Any

from ..load.tables import ALL_COLUMNS
from ..record import Json, Row
from ..terms import apply_functions, column_of, values_of
from .model import matcher


def matching_keys(request: Json, terms: list[str]) -> Callable[[Row], list[Row]]:
    """At most one term may lie in a list. Unless it is the first, an empty list gives it a null."""
    positions = [ALL_COLUMNS.index(column_of(term)) for term in terms]
    matches = matcher(_under_functions(request, terms), list(range(len(terms))))

    def keys(row: Row) -> list[Row]:
        first, *others = (values_of(term, row[position]) for term, position in zip(terms, positions))
        return list(filter(matches, product(first, *(values or [None] for values in others))))

    return keys


def row_matcher(request: Json, terms: list[str]) -> Callable[[Row], bool]:
    if set(terms) <= set(ALL_COLUMNS):
        return matcher(request, [ALL_COLUMNS.index(name) for name in terms])
    keys = matching_keys(request, terms)
    return lambda row: bool(keys(row))


def _under_functions(request: Json, terms: list[str]) -> Json:
    def applied(value: Any) -> Any:
        return list(map(apply_functions, terms, value)) if isinstance(value, list) else apply_functions(terms[0], value)

    changed = {name: applied(request[name]) for name in ("equals", "prefix", "from", "to") if name in request}
    return request | changed | ({"in": list(map(applied, request["in"]))} if "in" in request else {})
