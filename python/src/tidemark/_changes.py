"""Changes of an index that are safe to repeat.

An attempt that was given up may still arrive. Each one names the state of the table that it saw, so the server can tell that
it is stale. A repeat names a newer state, so it must first see that it would not undo what someone has done since.
"""

import itertools
import secrets
from collections.abc import Callable, Mapping, Sequence

from ._errors import TidemarkError
from ._servers import Server, Servers
from ._types import TableInfo

# For the commits that come between reading the instant and reading the events.
SPARE_EVENTS = 1000


def create_indexes(servers: Servers, table_path: str, names: Sequence[str], body: Mapping[str, object]) -> None:
    tag = {"Tidemark-Request": secrets.token_hex(16)}

    def attempt(server: Server, first: TableInfo, now: TableInfo) -> None:
        for name in names:
            if _plan_instant(now, name) is None and _may_have_dropped(server, table_path, name, first, now):
                raise TidemarkError(
                    "unavailable",
                    f"Index '{name}' may have been made and dropped. Look at the table before you repeat this.",
                )
        server.call("POST", f"{table_path}/indexes", body, tag | _seen(now))

    _repeat(servers, table_path, attempt)


def end_index(servers: Servers, table_path: str, name: str, method: str, path: str) -> None:
    """Drops or aborts the index that has the name now, and never a later one."""

    def attempt(server: Server, first: TableInfo, now: TableInfo) -> None:
        if _plan_instant(first, name) is None:
            raise TidemarkError("not_found", f"Table '{first['name']}' has no index '{name}'")
        if _plan_instant(now, name) == _plan_instant(first, name):
            server.call(method, path, headers=_seen(now))

    _repeat(servers, table_path, attempt)


def alter(servers: Servers, table_path: str, setting: Mapping[str, object]) -> None:
    """The server refuses a repeat if someone has changed the setting since the first attempt."""
    attempts = itertools.count()

    def attempt(server: Server, first: TableInfo, now: TableInfo) -> None:
        repeat = {"Tidemark-First-Seen": _seen(first)["Tidemark-Seen"]} if next(attempts) else {}
        server.call("POST", f"{table_path}/alter", setting, _seen(now) | repeat)

    _repeat(servers, table_path, attempt)


def _repeat(servers: Servers, table_path: str, attempt: Callable[[Server, TableInfo, TableInfo], None]) -> None:
    first: TableInfo | None = None

    def look_and_attempt(server: Server) -> None:
        nonlocal first
        now: TableInfo = server.call("GET", table_path)
        first = first or now
        if now["id"] != first["id"]:
            raise TidemarkError("not_found", f"Table '{now['name']}' was dropped, and another has its name")
        attempt(server, first, now)

    servers.retry(look_and_attempt)


def _seen(table: TableInfo) -> dict[str, str]:
    return {"Tidemark-Seen": f"{table['id']}:{table['instant']}"}


def _plan_instant(table: TableInfo, name: str) -> int | None:
    return next((index["plan_instant"] for index in table["indexes"] if index["name"] == name), None)


def _may_have_dropped(server: Server, table_path: str, name: str, first: TableInfo, now: TableInfo) -> bool:
    since = first["instant"]
    if now["instant"] == since:
        return False
    events = server.call("GET", f"{table_path}/timeline?limit={now['instant'] - since + SPARE_EVENTS}")["events"]
    some_are_gone = bool(events) and events[0]["instant"] > since + 1
    return some_are_gone or any(
        event["instant"] > since and event["kind"] == "drop_index" and event["detail"] == name for event in events
    )
