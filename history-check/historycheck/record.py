"""The record: what clients sent and got back, and which faults were made. Both files hold one JSON object a line."""

import gzip
import json
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Row = tuple[Any, ...]

CALLS = "calls.jsonl.gz"
FAULTS = "faults.jsonl"
NO_REPLY = 0
LEVEL_RELEASED = "restart-at-newest-level"
STORE_LOST = "store-lost"
# The feature level of the last release, at which a trial begins.
HELD_LEVEL = 5

_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps, so that it orders the calls of one process."""
    return _EPOCH + time.monotonic()


@dataclass
class Call:
    """One request and its reply. Rows are kept as lists in the order of `tables.ALL_COLUMNS`."""

    kind: str
    table: str
    server: str
    start: float
    end: float
    request: Json
    status: int
    reply: Json
    note: Json = field(default_factory=dict)
    line: int = 0

    @property
    def ok(self) -> bool:
        return self.status == 200

    @property
    def error(self) -> str | None:
        return self.reply.get("error")

    @property
    def unknown(self) -> bool:
        """Whether the request may or may not have taken effect, now or later."""
        return self.status == NO_REPLY or self.status >= 500

    @property
    def says_expired(self) -> bool:
        """Iceberg's protocol has no such error."""
        if self.kind == "plan":
            return not self.unknown and (self.status == 404 or "expired" in self.reply.get("message", ""))
        return self.error == "expired"

    @property
    def reads_the_past(self) -> bool:
        return "at" in self.request or "at_time" in self.request

    def __str__(self) -> str:
        return f"line {self.line} ({self.kind} of {self.table} on {self.server}: {self.status})"


@dataclass
class Fault:
    """`nodes` names servers by the URL that they advertise, which is how a table names its sequencer.

    `clock_seconds` is how far the fault set their clocks ahead or, if it is negative, back.
    `delays_clients` says that it held back packets between the clients and a server.
    """

    kind: str
    start: float
    end: float
    nodes: list[str]
    clock_seconds: float = 0
    delays_clients: bool = False


class Recorder:
    """Appends calls from many threads."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = gzip.open(folder / CALLS, "xt", compresslevel=3)
        self._lock = threading.Lock()

    def add(self, call: Call) -> Call:
        text = json.dumps({name: value for name, value in vars(call).items() if name != "line"}, separators=(",", ":"))
        with self._lock:
            self._file.write(text + "\n")
        return call

    def close(self) -> None:
        with self._lock:
            self._file.close()


def parse_calls(lines: Iterable[str]) -> list[Call]:
    """Equal rows share one tuple, because a long record repeats each row thousands of times."""
    shared: dict[Row, Row] = {}
    calls = []
    for number, line in enumerate(lines, 1):
        call = Call(**json.loads(line), line=number)
        for side in (call.request, call.reply):
            if isinstance(side.get("rows"), list):
                side["rows"] = [shared.setdefault(row, row) for row in map(_hashable, side["rows"])]
        calls.append(call)
    return calls


def read_calls(folder: Path) -> list[Call]:
    with gzip.open(folder / CALLS, "rt") as lines:
        return parse_calls(lines)


def add_fault(folder: Path, fault: Fault) -> None:
    with open(folder / FAULTS, "a") as file:
        file.write(json.dumps(vars(fault)) + "\n")


def read_faults(folder: Path) -> list[Fault]:
    path = folder / FAULTS
    return [Fault(**json.loads(line)) for line in path.read_text().splitlines()] if path.exists() else []


def _hashable(value: Any) -> Any:
    items = value.items() if isinstance(value, dict) else value
    return tuple(_hashable(item) if isinstance(item, (list, tuple, dict)) else item for item in items)
