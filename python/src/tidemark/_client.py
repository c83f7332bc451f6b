import secrets
from collections.abc import Callable, Mapping, Sequence
from typing import Literal, Self
from urllib.parse import quote

from ._backup import back_up
from ._changes import alter, create_indexes
from ._filter import Filter
from ._frames import columns_of
from ._index import Index
from ._query import Order, Query, Rows, query_fields
from ._servers import Servers
from ._sources import Place, import_new_files, take_in, uri_of
from ._types import BackupOutcome, BackupProgress, Estimate, IndexDefinition, TableInfo
from ._writes import write


class Table:
    """A handle on a table, by name."""

    def __init__(self, servers: Servers, name: str) -> None:
        self.name = name
        self._servers = servers
        self._path = f"/v1/tables/{quote(name, safe='')}"

    def info(self) -> TableInfo:
        info: TableInfo = self._servers.read(self._path)
        return info

    def set_retention(self, seconds: int) -> TableInfo:
        """Sets how long older instants stay readable. None that has expired comes back."""
        alter(self._servers, self._path, {"retain_seconds": seconds})
        return self.info()

    def set_source(self, source: str) -> TableInfo:
        """Points a followed table at its renamed source, as `namespace.name`. That must have the same UUID."""
        alter(self._servers, self._path, {"source": source})
        return self.info()

    def write(self, rows: object, *, update: bool = False, request_id: str | None = None) -> int:
        """Commits an Arrow table, a data frame or a dict of columns, and returns the instant.

        With `update` it sets only those columns, and each key keeps its other values.
        After `unavailable` the outcome is unknown, and a repeat needs the same `request_id`.
        """
        return write(self._servers, self._path, "updates" if update else "rows", rows, request_id)

    def delete(self, keys: object, *, request_id: str | None = None) -> int:
        """As `write`, for the key's columns. If it also has the table's `latest_by` column, newer rows stay."""
        return write(self._servers, self._path, "deletes", keys, request_id)

    def import_files(self, place: Place, *, request_id: str | None = None) -> int:
        """Takes the Parquet files of a folder that the table has not taken yet, in place, and returns the instant."""
        return import_new_files(self._servers, self._path, place, request_id)

    def scan(self) -> Rows:
        """All rows, with no index used. It sends nothing yet."""
        return Rows(self._servers, f"{self._path}/scan", {})

    def index(self, name: str) -> Index:
        return Index(self._servers, self._path, name)

    def query(
        self,
        where: Filter | None = None,
        *,
        order_by: Order = (),
        limit_by: str | Sequence[str] = (),
        per_group: int | None = None,
        scan: bool = False,
    ) -> Query:
        """Sends nothing yet. `limit_by` keeps the first row, or `per_group` rows, for each value of its columns.

        A query that no index narrows is `refused`, unless `scan` allows it.
        """
        return Query(self._servers, f"{self._path}/query", query_fields(where, order_by, limit_by, per_group, scan))

    def create_index(
        self,
        name: str,
        columns: Sequence[str],
        *,
        include: Sequence[str] = (),
        layout: Literal["sorted", "hash"] | None = None,
        max_rows_per_second: int | None = None,
    ) -> Index:
        """Starts a build and returns at once."""
        definition = {
            "name": name,
            "columns": columns,
            "include": include or None,
            "layout": layout,
            "max_rows_per_second": max_rows_per_second,
        }
        create_indexes(self._servers, self._path, [name], definition)
        return self.index(name)

    def estimate(self, definition: IndexDefinition) -> Estimate:
        """What building that index would take. It reads a sample of the table, and changes nothing."""
        estimate: Estimate = self._servers.read(f"{self._path}/estimates", definition)
        return estimate

    def create_indexes(self, definitions: Sequence[IndexDefinition]) -> list[Index]:
        """Starts all of the builds or none. They have one plan, and share a pass over the table's files."""
        names = [definition["name"] for definition in definitions]
        create_indexes(self._servers, self._path, names, {"indexes": definitions})
        return [self.index(name) for name in names]


class Client:
    """A connection to a cluster. Threads and forked processes may share it.

    `servers` is a list of URLs, or one text with commas. A server that is silent for `timeout` seconds counts as failed. A call
    is repeated on one server after another for `patience` seconds, and then raises `unavailable`.
    """

    def __init__(
        self,
        servers: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | None = None,
        timeout: float = 30,
        patience: float = 60,
    ) -> None:
        urls = servers.split(",") if isinstance(servers, str) else servers
        self._servers = Servers(urls, token, ca_file, timeout, patience)

    def table(self, name: str) -> Table:
        return Table(self._servers, name)

    def create_table(
        self,
        name: str,
        columns: Mapping[str, str] | object,
        *,
        key: Sequence[str] = (),
        latest_by: str | None = None,
        retain_seconds: int | None = None,
        request_seconds: int | None = None,
    ) -> Table:
        """`columns` has each one's type, or is a frame with those types, whose rows are not written.

        With `latest_by`, a key's row with the greatest value there is live.
        """
        options = {"latest_by": latest_by, "retain_seconds": retain_seconds, "request_seconds": request_seconds}
        body = {
            "name": name,
            "columns": [{"name": column, "type": kind} for column, kind in columns_of(columns).items()],
            "key": [key] if isinstance(key, str) else key,
        } | {option: value for option, value in options.items() if value is not None}
        tag = {"Tidemark-Request": secrets.token_hex(16)}
        self._servers.retry(lambda server: server.call("POST", "/v1/tables", body, tag))
        return self.table(name)

    def follow(
        self, name: str, source: str, *, indexes: Sequence[IndexDefinition] = (), retain_seconds: int | None = None
    ) -> Table:
        """Follows the Iceberg table `catalog.namespace.name`, in a catalog that the nodes were started with."""
        catalog, _, table = source.partition(".")
        body = {"catalog": catalog, "source": table, "retain_seconds": retain_seconds}
        take_in(self._servers, "/v1/follows", name, body, indexes)
        return self.table(name)

    def follow_delta(
        self,
        name: str,
        place: Place,
        *,
        indexes: Sequence[IndexDefinition] = (),
        retain_seconds: int | None = None,
        zone: str | None = None,
    ) -> Table:
        """`zone` is that of its writers, for a table whose partitions have times with no zone."""
        body = {"delta": uri_of(place), "retain_seconds": retain_seconds, "zone": zone}
        take_in(self._servers, "/v1/follows", name, body, indexes)
        return self.table(name)

    def import_table(
        self,
        name: str,
        place: Place,
        *,
        indexes: Sequence[IndexDefinition] = (),
        key: Sequence[str] = (),
        latest_by: str | None = None,
        upsert: bool = False,
    ) -> Table:
        """Makes a table of the Parquet files or the Iceberg table there, with no copy. `upsert` keeps one row of a key."""
        quoted = ('"' + column.replace('"', '""') + '"' for column in ([key] if isinstance(key, str) else key))
        properties = {"tidemark.key": ",".join(quoted), "tidemark.latest-by": latest_by}
        body = {
            "source": uri_of(place),
            "properties": {setting: value for setting, value in properties.items() if value},
            "request_id": secrets.token_hex(16),
            "upsert": upsert,
        }
        take_in(self._servers, "/v1/imports", name, body, indexes)
        return self.table(name)

    def table_names(self) -> list[str]:
        return list(self._servers.read("/v1/tables")["tables"])

    def backup(self, uri: str, *, on_progress: Callable[[BackupProgress], object] | None = None) -> BackupOutcome:
        """Copies the running cluster into an allowed folder or bucket. A later call copies only what is new."""
        return back_up(self._servers, uri, on_progress)

    def close(self) -> None:
        self._servers.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
