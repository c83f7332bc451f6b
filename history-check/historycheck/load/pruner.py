"""Deletes by condition from a table of its own, while a writer keeps replacing the same few keys."""

import itertools
from collections.abc import Callable

from .audit import scan_everywhere
from .session import Client, Run, Session
from .tables import Table, name_prefix
from .writer import Writer


class Pruner(Client):
    def __init__(self, run: Run) -> None:
        name = f"{name_prefix(run.seed)}_pruned"
        table = Table(name, ["id"], 200, retain_seconds=3600, request_seconds=86400, most_rows_per_part=20)
        super().__init__(Session(run, table), "pruner")

    def clients(self) -> list[Callable[[], None]]:
        return [self._work, Writer(self.session, "w", self.run.servers[0]).work]

    def audit(self) -> None:
        scan_everywhere(self)

    def _work(self) -> None:
        self.await_newest_level()
        for number in itertools.takewhile(lambda _: self.rest(0.5), itertools.count()):
            column = self.random.choice(["postcode", "depot", "id"])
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
