"""Commits. Every attempt has the same request id, so a repeat changes nothing."""

import secrets
import sys
from typing import Any, Literal

import pyarrow as pa
import pyarrow.parquet as pq

from ._servers import Server, Servers
from ._types import TableInfo


def commit(
    servers: Servers, table_path: str, kind: Literal["rows", "updates", "deletes"], data: object, request_id: str | None
) -> int:
    parquet = _as_parquet(data)
    request: dict[str, Any] = {"request_id": secrets.token_hex(16) if request_id is None else request_id}
    table: TableInfo = servers.read(table_path)
    # Only the id counts: the rows are not for a later table of the name.
    headers = {"Tidemark-Seen": f"{table['id']}:0", "Content-Type": "application/vnd.apache.parquet"}
    upload = servers.retry(lambda server: server.call("POST", f"{table_path}/parts?kind={kind}", parquet, headers))
    request["parts"] = [upload["part"]]

    def attempt(server: Server) -> int:
        now: TableInfo = server.call("GET", table_path)
        seen = {"Tidemark-Seen": f"{table['id']}:{now['instant']}"}
        return int(server.call("POST", f"{table_path}/commits", request, seen)["instant"])

    return servers.retry(attempt)


def _as_parquet(data: object) -> bytes:
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(data, pandas.DataFrame):
        # An index with no name only numbers the rows.
        rows = pa.Table.from_pandas(data, preserve_index=any(data.index.names))
    elif isinstance(data, list):
        raise TypeError("Give the rows by column: an Arrow table, a data frame, or a dict of lists")
    else:
        rows = pa.table(data)
    sink = pa.BufferOutputStream()
    pq.write_table(rows, sink)
    return bytes(sink.getvalue())
