"""One large keyed table. Only there is the record-key index divided among workers, or copied to their disks."""

from collections.abc import Callable

from .audit import becomes_ready, scan_everywhere
from .operator import Builder
from .session import Client, Session
from .writer import Writer


class Bulk:
    """Its reads are counts and key lookups, which keep the record small. A count shows any death that is missed."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._builder = Builder(session)

    def build(self) -> None:
        for columns, layout, include in (["id"], "hash", []), (["depot"], "sorted", []), (["seq"], "sorted", ["stamp"]):
            becomes_ready(self._builder, self._builder.define(columns, layout, include, None))

    def clients(self) -> list[Callable[[], None]]:
        return [Writer(self._session, "writer", self._session.run.servers[0]).work, self._read]

    def audit(self) -> None:
        for index in self._session.indexes:
            self._builder.insist("verify", {}, index.note())
        scan_everywhere(self._builder)

    def _read(self) -> None:
        client = Client(self._session, "reader")
        while client.rest(0.3 / client.run.rate):
            index = client.random.choice(self._session.indexes)
            request = client.table.condition(index.columns, index.layout, client.random)
            if index.layout == "sorted" or client.random.random() < 0.3:
                request["count"] = True
            if client.random.random() < 0.3:
                latest = self._session.latest_instant
                request["at"] = self._session.instant_between(max(1, latest - 99), latest, client.random)
            client.call("lookup", request, index.note())
