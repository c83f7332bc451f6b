"""Tables whose writes are merged: updates of some columns, and with `latest_by` shuffled, repeated and late events."""

from collections.abc import Callable

from ..record import HELD_LEVEL, Json, Row, now
from .operator import Builder
from .reader import Reader
from .session import Client, Run, Session
from .tables import COLUMNS, Table, name_prefix
from .writer import Writer

_BEGUN = now()


class MergingWriter(Writer):
    """`seq` is the time of an event, in seconds."""

    def _content(self) -> Json:
        draw = self.random.random()
        rows = self._rows(COLUMNS)
        if draw < 0.15:
            kind, columns = "deletes", ["id", "seq"] if self.table.latest_by and draw < 0.12 else ["id"]
        elif draw < 0.5:
            kind = "updates"
            columns = [name for name in COLUMNS if name in ("id", "seq", "stamp") or self.random.random() < 0.5]
        else:
            return {"kind": "rows", "columns": COLUMNS, "rows": rows}
        values = [tuple(row[COLUMNS.index(name)] for name in columns) for row in rows]
        return {"kind": kind, "columns": columns, "rows": values}

    def _row(self, columns: list[str]) -> Row:
        identity, _, *others = super()._row(columns)
        late = self.random.choices([self.random.randrange(4), self.random.randrange(60), -1000], [85, 14.9, 0.1])[0]
        return identity, int(now() - _BEGUN) - late, *others


class Merger(Client):
    """Its table needs the newest feature level."""

    def __init__(self, run: Run, latest_by: str | None) -> None:
        name = f"{name_prefix(run.seed)}_{'latest' if latest_by else 'updated'}"
        table = Table(name, ["id"], 40, 8, request_seconds=86400, most_rows_per_part=8, latest_by=latest_by)
        super().__init__(Session(run, table), "merger")
        self.builder = Builder(self.session)

    def create(self) -> None:
        """A server that has yet to hear of the level refuses."""
        while self.insist("create_table", self.table.definition()).error == "refused":
            self.rest(0.2)
        while self.insist("table", {}).reply["feature_level"] <= HELD_LEVEL:
            self.rest(0.2)

    def clients(self) -> list[Callable[[], None]]:
        session, servers = self.session, self.run.servers
        writers = MergingWriter(session, "w0", servers[0]), MergingWriter(session, "w1", servers[-1])
        return [self._work, self.builder.work, Reader(session, "r", servers[-1]).work, *(one.work for one in writers)]

    def _work(self) -> None:
        while self.rest(2):
            self.call("scan", {})
            self.call(self.random.choice(["compact", "clean"]), {"purge": self.random.random() < 0.3})
