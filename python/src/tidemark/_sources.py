"""Tables and rows that come from files which stay where they are."""

import contextlib
import os
import secrets
import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from ._errors import TidemarkError
from ._servers import Servers
from ._types import IndexDefinition, TableInfo
from ._writes import commit

Place = str | os.PathLike[str]


def uri_of(place: Place) -> str:
    return place if isinstance(place, str) and "://" in place else Path(os.path.abspath(place)).as_uri()


def take_in(
    servers: Servers, route: str, name: str, body: Mapping[str, object], indexes: Sequence[IndexDefinition]
) -> None:
    """Makes a table. That may outlast the client's patience many times, so it counts only while no more files are taken."""
    request = {"table": name, "indexes": indexes or None, **body}
    tag = {"Tidemark-Request": secrets.token_hex(16)}
    taken = 0
    while True:
        try:
            reply = servers.retry(lambda server: server.call("POST", route, request, tag))
            break
        except TidemarkError as error:
            if error.code != "unavailable":
                raise
            before = taken
            # The outage is the cause, whatever this question gets.
            with contextlib.suppress(TidemarkError):
                taken = servers.read(f"{route}/{quote(name, safe='')}")["taken_files"]
            if taken <= before:
                raise
    _warn_of_keys(name, reply)


def _warn_of_keys(name: str, reply: Mapping[str, object]) -> None:
    if reply.get("unchecked_keys"):
        warnings.warn(f"Rows of table '{name}' may have duplicate keys. An index on the key counts them.", stacklevel=4)


def import_new_files(servers: Servers, table_path: str, place: Place, request_id: str | None) -> int:
    table: TableInfo = servers.read(table_path)
    listing: dict[str, Any] = servers.read("/v1/files?" + urlencode({"place": uri_of(place), "new_to": table["name"]}))
    if unverified := listing.get("unverified"):
        warnings.warn(
            f"Nothing shows whether {len(unverified)} files have changed since they were taken, such as {unverified[0]}",
            stacklevel=3,
        )
    if not listing["files"]:
        return table["instant"]
    reply = commit(servers, table_path, table, {"files": listing["files"], "import": True}, request_id)
    _warn_of_keys(table["name"], reply)
    return int(reply["instant"])
