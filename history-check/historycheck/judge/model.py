"""What a table must hold, worked out from the promised rules alone."""

from collections.abc import Callable
from itertools import chain
from typing import Any

from ..load.tables import ALL_COLUMNS
from ..record import Json, Row


class Model:
    """Parts are applied in commit order, and their rows in position order. The last write wins unless older."""

    def __init__(self, definition: Json) -> None:
        self._key: list[str] = definition["key"]
        self._latest_by: str | None = definition.get("latest_by")
        self._rows: dict[object, list[Row]] = {}
        self._deleted_up_to: dict[object, int] = {}

    def apply(self, part: Json, supersedes: bool) -> None:
        positions = [part["columns"].index(name) for name in self._key]
        for row in part["rows"]:
            key = tuple(row[position] for position in positions) if positions else len(self._rows)
            if self._latest_by in part["columns"] and not self._admits(key, part, row):
                continue
            if part["kind"] == "deletes":
                self._rows.pop(key, None)
            elif part["kind"] == "updates":
                stored = zip(ALL_COLUMNS, next(iter(self._rows.get(key, [])), ()))
                values = dict(stored) | dict(zip(part["columns"], row))
                self._rows[key] = [tuple(map(values.get, ALL_COLUMNS))]
            else:
                self._rows[key] = [row] if supersedes or self._latest_by else [*self._rows.get(key, []), row]

    def _admits(self, key: object, part: Json, row: Row) -> bool:
        """No run is as long as a delete keeps older rows out."""
        assert self._latest_by
        time = row[part["columns"].index(self._latest_by)]
        if part["kind"] == "deletes":
            self._deleted_up_to[key] = max(time, self._deleted_up_to.get(key, time))
        elif time < self._deleted_up_to.get(key, time):
            return False
        return all(stored[ALL_COLUMNS.index(self._latest_by)] <= time for stored in self._rows.get(key, []))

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
