"""Tables, indexes and queries of a Tidemark cluster."""

from ._client import Client, Table
from ._errors import TidemarkError
from ._filter import Filter, where
from ._index import Index, Page
from ._match import Match, above, between, contains, equals, is_null, one_of, prefix, through
from ._query import Query, Rows, descending
from ._types import (
    BackupOutcome,
    BackupProgress,
    Column,
    Estimate,
    IndexDefinition,
    IndexStatus,
    QueryOptions,
    ReadOptions,
    TableInfo,
    Version,
)

__all__ = [
    "BackupOutcome",
    "BackupProgress",
    "Client",
    "Column",
    "Estimate",
    "Filter",
    "Index",
    "IndexDefinition",
    "IndexStatus",
    "Match",
    "Page",
    "Query",
    "QueryOptions",
    "ReadOptions",
    "Rows",
    "Table",
    "TableInfo",
    "TidemarkError",
    "Version",
    "above",
    "between",
    "contains",
    "descending",
    "equals",
    "is_null",
    "one_of",
    "prefix",
    "through",
    "where",
]
