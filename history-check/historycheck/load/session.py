"""What the clients of one table share, and one client's way of calling."""

import itertools
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random

from ..record import HELD_LEVEL, Call, Json, now
from .api import Api
from .lake import Lake
from .tables import COLUMNS, Table

_LEAST_AFTER_A_RESTART = 1 << 36


class GaveUp(Exception):
    """The cluster did not recover in time after the load ended."""


@dataclass
class Run:
    api: Api
    servers: list[str]
    lake: Lake | None
    seed: int
    rate: float
    deadline: float
    stopping: threading.Event = field(default_factory=threading.Event)


@dataclass(frozen=True)
class Index:
    """Names are used again, so `build` tells one index from the next."""

    name: str
    build: int
    columns: list[str]
    layout: str
    include: list[str]

    def note(self) -> Json:
        return {"index": self.name, "build": self.build}


@dataclass
class Session:
    run: Run
    table: Table
    columns: list[str] = field(default_factory=COLUMNS.copy)
    indexes: list[Index] = field(default_factory=list)
    builds: Iterator[int] = field(default_factory=itertools.count)
    oldest_instant: int = 1
    latest_instant: int = 1
    given: set[int] = field(default_factory=lambda: {1})

    def instant_between(self, low: int, high: int, random: Random) -> int:
        """After a restart has skipped instants, only those that a reply has named are sure to have existed."""
        if self.latest_instant < _LEAST_AFTER_A_RESTART:
            return random.randint(low, high)
        return random.choice([at for at in self.given.copy() if low <= at <= high] or [self.latest_instant])


class Client:
    """One thread's view of a table."""

    def __init__(self, session: Session, name: str) -> None:
        self.session = session
        self.run = session.run
        self.table = session.table
        self.name = name
        self.random = Random(f"{self.run.seed}/{self.table.name}/{name}")

    def call(self, kind: str, request: Json, note: Json | None = None, server: str | None = None) -> Call:
        self.check_deadline()
        server = server or self.random.choice(self.run.servers)
        # The patient calls hear what a node says when it wakes. The others keep the load going meanwhile.
        timeout = 20 if self.run.stopping.is_set() or self.random.random() < 0.15 else 2
        call = self.run.api.call(kind, self.table.name, server, request, note or {}, timeout)
        if call.ok:
            self.session.given.update(filter(None, map(call.reply.get, ("instant", "oldest_instant"))))
            self.session.latest_instant = max(self.session.latest_instant, call.reply.get("instant", 0))
            self.session.oldest_instant = max(self.session.oldest_instant, call.reply.get("oldest_instant", 0))
        elif call.unknown:
            time.sleep(0.1)
        return call

    def insist(self, kind: str, request: Json, note: Json | None = None, server: str | None = None) -> Call:
        """Repeats a call until its outcome is known."""
        while (call := self.call(kind, request, note, server)).unknown:
            pass
        return call

    def rest(self, mean_seconds: float) -> bool:
        """Returns whether the load goes on."""
        return not self.run.stopping.wait(self.random.uniform(0, 2 * mean_seconds))

    def await_newest_level(self) -> bool:
        """Returns whether the load goes on."""
        while self.rest(1) and self.insist("table", {}).reply["feature_level"] <= HELD_LEVEL:
            pass
        return not self.run.stopping.is_set()

    def check_deadline(self) -> None:
        if now() > self.run.deadline:
            raise GaveUp(f"{self.name} of {self.table.name}")
