"""Commits. Every attempt has the same request id, so a repeat changes nothing."""

import secrets
from collections.abc import Mapping
from typing import Any, Literal

from ._errors import TidemarkError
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

    parts = [upload(part) for part in parts_of(frame, table)]
    return int(commit(servers, table_path, table, {"parts": parts}, request_id)["instant"])


def commit(
    servers: Servers, table_path: str, table: TableInfo, content: Mapping[str, object], request_id: str | None
) -> Any:
    request = {"request_id": secrets.token_hex(16) if request_id is None else request_id, **content}
    in_doubt = False

    def attempt(server: Server) -> Any:
        nonlocal in_doubt
        now: TableInfo = server.call("GET", table_path)
        seen = {"Tidemark-Seen": f"{table['id']}:{now['instant']}"}
        try:
            return server.call("POST", f"{table_path}/commits", request, seen)
        except Exception as failure:
            in_doubt = in_doubt or not isinstance(failure, TidemarkError)
            raise

    try:
        return servers.retry(attempt)
    except TidemarkError as error:
        if not in_doubt or error.code == "unavailable":
            raise
        raise TidemarkError("unavailable", f"The commit may have been made. Its repeat got {error}") from error
