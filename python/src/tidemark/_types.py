"""The HTTP API's objects. A server may send more fields."""

from collections.abc import Sequence
from datetime import datetime
from typing import Literal, NotRequired, TypedDict


class Version(TypedDict, total=False):
    """Which state of a table to read. The default is the latest."""

    at: int
    at_time: datetime
    snapshot_id: int
    max_lag_ms: int


class QueryOptions(Version, total=False):
    columns: Sequence[str]
    limit: int
    after: str | None


class ReadOptions(QueryOptions, total=False):
    order: Literal["index", "address"]
    descending: bool


class _IndexOptions(TypedDict, total=False):
    include: Sequence[str]
    layout: Literal["sorted", "hash"]
    max_rows_per_second: int


class IndexDefinition(_IndexOptions):
    name: str
    columns: Sequence[str]


class Column(TypedDict):
    name: str
    type: str
    required: bool


class IndexStatus(TypedDict):
    name: str
    columns: list[str]
    include: list[str]
    layout: Literal["sorted", "hash"]
    state: Literal["building", "ready", "failed"]
    reason: str | None
    rows_done: int
    rows_total: int
    plan_instant: int
    ready_instant: int | None


class TableInfo(TypedDict):
    name: str
    id: str
    columns: list[Column]
    key: list[str]
    latest_by: NotRequired[str]
    unchecked_keys: bool
    instant: int
    oldest_instant: int
    indexes: list[IndexStatus]


class Estimate(TypedDict):
    rows: int
    bytes: int
    seconds: float
    requests: int


class OutsideFiles(TypedDict):
    """Imported or followed files, which a backup does not hold. `list` is the URI of a text that names them."""

    files: int
    bytes: int
    folder: str
    list: str


class HeldTable(TypedDict):
    name: str
    instant: int
    bytes: int
    outside: NotRequired[OutsideFiles]


class BackupOutcome(TypedDict):
    uri: str
    tables: list[HeldTable]
    copied_objects: int
    copied_bytes: int
    removed_objects: int


class BackupProgress(TypedDict):
    tables: int
    tables_begun: int
    tables_done: int
    copied_objects: int
    copied_bytes: int
    bytes_to_copy: int
