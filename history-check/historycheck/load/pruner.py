"""Deletes by condition from a table of its own, beside a writer of the same few keys, builds, readers and upkeep."""

import itertools
from collections.abc import Callable

from ..terms import column_of
from .operator import Builder, Janitor
from .reader import Reader
from .session import Client, Run, Session
from .tables import INDEXES, Table, name_prefix
from .writer import Writer

_TERMS = [columns[0] for columns, _ in INDEXES]


class Pruner(Client):
    def __init__(self, run: Run, key: list[str]) -> None:
        name = "_".join([name_prefix(run.seed), "pruned", *key])
        table = Table(name, key, 200 if key else 50, retain_seconds=3600, request_seconds=86400, most_rows_per_part=20)
        super().__init__(Session(run, table), "pruner")
        self.builder = Builder(self.session)

    def clients(self) -> list[Callable[[], None]]:
        session, servers = self.session, self.run.servers
        others = Writer(session, "w", servers[0]), Reader(session, "r", servers[-1]), Janitor(session, "janitor")
        return [self._work, self.builder.work, *(other.work for other in others)]

    def _work(self) -> None:
        for number in itertools.takewhile(lambda _: self.rest(0.5), itertools.count()):
            column = self.random.choice([term for term in _TERMS if column_of(term) in self.session.columns])
            condition = self.table.condition([column], "sorted", self.random)
            request = {"request_id": f"delete-{number}", "column": column} | condition
            if (done := self.insist("delete", request)).ok:
                # This shows the judge which of the commits that ran beside the deletion came before it.
                self.insist("scan", {"at": done.reply["instant"]})
                self.call("scan", {"at": done.reply["instant"] - 1})
                self.call("delete", request)
            if self.random.random() < 0.3:
                self.call("compact", {})
            self.call("scan", {})
