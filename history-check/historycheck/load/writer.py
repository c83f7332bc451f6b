"""Commits: upserts, deletes, several parts, registered files, parts held back, and every kind of repeat."""

import itertools
import threading
import time
from dataclasses import dataclass

from ..record import Call, Json, Row, now
from . import parquet
from .session import Client, Session
from .tables import COLUMNS, public_name

MOST_FILES_OF_A_CHECKED_IMPORT = 1024


@dataclass
class Batch:
    contents: list[Json]
    request: Json
    due: float = 0


class Writer(Client):
    """It tries its own server first, so that a frozen server stalls only some of the writers."""

    def __init__(self, session: Session, name: str, home: str) -> None:
        super().__init__(session, name)
        self._home = home
        self._numbers = itertools.count()
        self._held: list[Batch] = []
        self._committed: list[Batch] = []

    def preload(self) -> None:
        """Gives the first builds many files to index. With a lake, a first import, whose repeated keys stay."""
        repeated = range(50, self.table.ids, 50)
        numbers = [*range(self.table.ids), *repeated, *([0] if repeated else [])]
        rows = [(f"S{number}", *self._row(COLUMNS)[1:]) for number in numbers]
        size = max(150, self.table.ids // 20)
        groups = [rows[start : start + size] for start in range(0, len(rows), size)]
        files = [self._file(group) for group in groups]
        # The keys of a smaller first import would be read, and its repeated ones resolved.
        files += [self._file([]) for _ in range(MOST_FILES_OF_A_CHECKED_IMPORT) if repeated]
        if all(files):
            self.insist("commit", {"request_id": self._unique(), "files": files})
        else:
            parts = [self._upload({"kind": "rows", "columns": COLUMNS, "rows": group}) for group in groups]
            self.insist("commit", {"request_id": self._unique(), "parts": parts})

    def work(self) -> None:
        while self.rest(0.2 / self.run.rate):
            draw = self.random.random()
            if self._held and self._held[0].due < now():
                self._commit(self._held.pop(0))
            elif draw < 0.1 and self._committed:
                self._repeat(self.random.choice(self._committed[-self.random.choice([3, 100, 10000]) :]))
            elif draw < 0.2:
                batch = self._prepare()
                batch.due = now() + self.random.uniform(1, 25)
                self._held = sorted([*self._held, batch], key=lambda held: held.due)
            else:
                self.write()
        for batch in self._held:
            self._commit(batch)

    def write(self) -> None:
        self._commit(self._prepare())

    def _prepare(self) -> Batch:
        request: Json = {"request_id": self._unique()}
        if self.random.random() < 0.15 and (file := self._file(self._rows(COLUMNS))):
            return Batch([], request | {"files": [file], "upsert": True})
        contents = [self._content() for _ in range(self.random.choice([1, 1, 1, 2, 3]))]
        return Batch(contents, request | {"parts": [self._upload(content) for content in contents]})

    def _commit(self, batch: Batch) -> None:
        request = batch.request
        if self.random.random() < 0.05:
            self._meanwhile("commit", request, {})
        call = self.call("commit", request, server=self._home)
        while call.unknown:
            if batch.contents and not self.table.forgets_requests and self.random.random() < 0.2:
                request = request | {"parts": [self._upload(content) for content in batch.contents]}
            call = self.call("commit", request)
        if call.ok and self.random.random() < 0.3 and (indexes := list(self.session.indexes)):
            # A stale server is likeliest to show right after a commit.
            index = self.random.choice(indexes)
            self._meanwhile("lookup", {"equals": self.table.probe(index.columns, self.random)}, index.note())
        # After a second upload nobody knows which of the two was committed.
        if call.ok and request is batch.request:
            self._committed.append(batch)

    def _meanwhile(self, kind: str, request: Json, note: Json) -> None:
        """Calls some server, and does not wait for it."""
        server = self.random.choice(self.run.servers)
        wait = 2 if kind == "commit" else 20
        threading.Thread(target=self.run.api.call, args=(kind, self.table.name, server, request, note, wait)).start()

    def _repeat(self, batch: Batch) -> None:
        """None of these may change the table."""
        draw = self.random.random()
        if draw < 0.3:
            self.call("commit", batch.request | {"request_id": self._unique()})
        elif draw < 0.6 and not self.table.forgets_requests:
            self.call("commit", {"request_id": batch.request["request_id"], "parts": [self._upload(self._content())]})
        else:
            self.call("commit", batch.request)

    def _content(self) -> Json:
        if self.table.key and self.random.random() < 0.2:
            keys = [row[: len(self.table.key)] for row in self._rows(COLUMNS)]
            return {"kind": "deletes", "columns": self.table.key, "rows": keys}
        columns = self.session.columns
        return {"kind": "rows", "columns": columns, "rows": self._rows(columns)}

    def _upload(self, content: Json) -> str:
        call = self.call("upload", content, server=self._home)
        while not call.ok:
            time.sleep(0.1)
            call = self.call("upload", content)
        return str(call.reply["part"])

    def _file(self, rows: list[Row]) -> str | None:
        if not self.run.lake:
            return None
        start = now()
        uri = self.run.lake.put(f"{public_name(self.table.name)}-{self._unique()}.parquet", parquet.encode(rows))
        if uri:
            content = {"kind": "rows", "columns": COLUMNS, "rows": rows}
            self.run.api.recorder.add(
                Call("upload", self.table.name, "lake", start, now(), content, 200, {"part": uri})
            )
        return uri

    def _rows(self, columns: list[str]) -> list[Row]:
        return [self._row(columns) for _ in range(self.random.randint(1, self.table.most_rows_per_part))]

    def _row(self, columns: list[str]) -> Row:
        return self.table.row(self._unique(), columns, self.random)

    def _unique(self) -> str:
        return f"{self.name}-{next(self._numbers)}"
