"""Commits. Every attempt has the same request id, so a repeat changes nothing."""

import secrets
from collections.abc import Mapping
from typing import Literal

from ._frames import parts_of
from ._servers import Server, Servers
from ._types import TableInfo


def write(
    servers: Servers,
    table_path: str,
    kind: Literal["rows", "updates", "deletes"],
    frame: object,
    request_id: str | None,
) -> int:
    table: TableInfo = servers.read(table_path)
    # Only the id counts: the rows are not for a later table of the name.
    headers = {"Tidemark-Seen": f"{table['id']}:0", "Content-Type": "application/vnd.apache.parquet"}

    def upload(parquet: bytes) -> object:
        return servers.retry(lambda server: server.call("POST", f"{table_path}/parts?kind={kind}", parquet, headers))[
            "part"
        ]

    return commit(servers, table_path, table, {"parts": [upload(part) for part in parts_of(frame)]}, request_id)


def commit(
    servers: Servers, table_path: str, table: TableInfo, content: Mapping[str, object], request_id: str | None
) -> int:
    request = {"request_id": secrets.token_hex(16) if request_id is None else request_id, **content}

    def attempt(server: Server) -> int:
        now: TableInfo = server.call("GET", table_path)
        seen = {"Tidemark-Seen": f"{table['id']}:{now['instant']}"}
        return int(server.call("POST", f"{table_path}/commits", request, seen)["instant"])

    return servers.retry(attempt)
