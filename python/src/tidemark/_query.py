from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Unpack

import pyarrow as pa

from ._answer import Answer
from ._filter import Filter
from ._index import Page, page_of, pages_of
from ._servers import Servers
from ._types import QueryOptions, Version


@dataclass(frozen=True)
class Descending:
    column: str


def descending(column: str) -> Descending:
    """For `order_by`. Nulls then come last."""
    return Descending(column)


Order = str | Descending | Sequence[str | Descending]


def query_fields(
    where: Filter | None, order_by: Order, limit_by: str | Sequence[str], per_group: int | None, scan: bool
) -> dict[str, object]:
    if per_group is not None and not limit_by:
        raise ValueError("Give limit_by with per_group")
    if where is not None and not isinstance(where, Filter):
        raise TypeError("A query takes a filter, such as where('postcode', equals('G4 0QB'))")
    terms = [order_by] if isinstance(order_by, str | Descending) else order_by
    groups = [limit_by] if isinstance(limit_by, str) else list(limit_by)
    return {
        "where": None if where is None else where.fields,
        "order_by": [
            {"column": term} if isinstance(term, str) else {"column": term.column, "descending": True} for term in terms
        ],
        "limit_by": {"columns": groups, "limit": 1 if per_group is None else per_group} if groups else None,
        "scan": scan,
    }


class Rows:
    """Rows of a table. Each method asks for them anew."""

    def __init__(self, servers: Servers, path: str, fields: Mapping[str, object]) -> None:
        self._servers = servers
        self._path = path
        self._fields = fields

    def read(self, **options: Unpack[QueryOptions]) -> Page:
        return page_of(self._ask(options))

    def pages(self, **options: Unpack[QueryOptions]) -> Iterator[Page]:
        """Every row of one instant, in pages of `limit` rows, or of 10,000."""
        return pages_of(self._ask, options)

    def batches(self, **options: Unpack[QueryOptions]) -> pa.RecordBatchReader:
        """Streams an answer of any size. If no server can finish it, the reader raises, and never just ends."""
        return self._ask(options).batches()

    def _ask(self, options: Mapping[str, object]) -> Answer:
        return Answer(self._servers, self._path, {**self._fields, **options})


class Query(Rows):
    """Which rows are wanted, and in which order."""

    def count(self, **version: Unpack[Version]) -> int:
        return int(self._servers.read(self._path, {**self._fields, **version, "count": True})["count"])

    def explain(self, **options: Unpack[QueryOptions]) -> list[str]:
        """Runs it, and tells which indexes were chosen and what was read."""
        return list(self._servers.read(self._path, {**self._fields, **options, "explain": True})["explain"])
