"""What a table must hold, worked out from the brief's rules alone."""

from collections.abc import Callable
from itertools import chain
from typing import Any

from ..record import Json, Row


class Model:
    """Parts are applied in commit order, and their rows in position order. The last write of a key wins."""

    def __init__(self, definition: Json) -> None:
        self._key: list[str] = definition["key"]
        self._rows: dict[object, list[Row]] = {}

    def apply(self, part: Json, supersedes: bool) -> None:
        positions = [part["columns"].index(name) for name in self._key]
        for row in part["rows"]:
            key = tuple(row[position] for position in positions) if positions else len(self._rows)
            if part["kind"] == "deletes":
                self._rows.pop(key, None)
            else:
                self._rows[key] = [row] if supersedes else [*self._rows.get(key, []), row]

    def remove(self, rows: set[Row]) -> None:
        self._rows = {key: [row for row in kept if row not in rows] for key, kept in self._rows.items()}

    def select(self, matches: Callable[[Row], bool]) -> list[Row]:
        return list(filter(matches, chain.from_iterable(self._rows.values())))


def matcher(request: Json, positions: list[int]) -> Callable[[Row], bool]:
    """Python orders text by code point, which is the order of its UTF-8 bytes. A scan has no positions."""
    if not positions:
        return lambda row: True
    if request.get("is_null"):
        return lambda row: row[positions[0]] is None
    if len(positions) > 1 and ("equals" in request or "in" in request):
        leads = {tuple(value) for value in request.get("in") or [request["equals"]]}
        ends = range(1, len(positions) + 1)
        return lambda row: any(tuple(row[position] for position in positions[:end]) in leads for end in ends)
    test = _test(request)
    if len(positions) == 1:
        return lambda row: (value := row[positions[0]]) is not None and test(value)
    return lambda row: row[positions[0]] is not None and test([row[position] for position in positions])


def _test(request: Json) -> Callable[[Any], bool]:
    if "equals" in request or "in" in request:
        wanted: list[Any] = request["in"] if "in" in request else [request["equals"]]
        return wanted.__contains__
    if "prefix" in request:
        prefix = request["prefix"]
        if isinstance(prefix, list) and isinstance(prefix[-1], str):
            last = len(prefix) - 1
            return lambda value: value[:last] == prefix[:last] and value[last].startswith(prefix[last])
        return lambda value: bool(value[: len(prefix)] == prefix)
    low, high = request.get("from"), request.get("to")
    return lambda value: (low is None or rank(value) >= rank(low)) and (high is None or rank(value) < rank(high))


def rank(value: Any) -> Any:
    """Several values compare in turn, with nulls first."""
    return [(one is not None, one) for one in value] if isinstance(value, (list, tuple)) else value
