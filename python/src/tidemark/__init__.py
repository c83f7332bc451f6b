"""Lookups and index builds on a Tidemark cluster."""

from ._client import Client, Table
from ._errors import TidemarkError
from ._index import Index, Page
from ._match import Match, between, equals, is_null, one_of, prefix
from ._types import Column, IndexDefinition, IndexStatus, ReadOptions, TableInfo, Version

__all__ = [
    "Client",
    "Column",
    "Index",
    "IndexDefinition",
    "IndexStatus",
    "Match",
    "Page",
    "ReadOptions",
    "Table",
    "TableInfo",
    "TidemarkError",
    "Version",
    "between",
    "equals",
    "is_null",
    "one_of",
    "prefix",
]
