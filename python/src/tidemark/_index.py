import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Unpack
from urllib.parse import quote

import pyarrow as pa

from ._answer import Answer
from ._changes import end_index
from ._errors import TidemarkError
from ._match import Match
from ._servers import Servers
from ._types import IndexStatus, ReadOptions, Version


@dataclass(frozen=True)
class Page:
    """The rows of one reply. If its limit may have left some out, `next` is the `after` of the next page."""

    arrow: pa.Table
    instant: int
    snapshot_id: int | None
    next: str | None

    @cached_property
    def rows(self) -> list[dict[str, Any]]:
        return list(self.arrow.to_pylist())


def page_of(answer: Answer) -> Page:
    with answer:
        rows = answer.batches().read_all()
        return Page(rows, answer.instant, answer.snapshot_id, answer.next_page)


def pages_of(ask: Callable[[Mapping[str, object]], Answer], options: Mapping[str, object]) -> Iterator[Page]:
    of_page = {"limit": 10_000, **options}
    while True:
        page = page_of(ask(of_page))
        yield page
        if page.next is None:
            return
        of_page["after"] = page.next


class Index:
    """A handle on an index, by name."""

    def __init__(self, servers: Servers, table_path: str, name: str) -> None:
        self.name = name
        self._servers = servers
        self._table_path = table_path
        self._path = f"{table_path}/indexes/{quote(name, safe='')}"

    def lookup(self, match: Match, **options: Unpack[ReadOptions]) -> Page:
        return page_of(self._ask(match, options))

    def pages(self, match: Match, **options: Unpack[ReadOptions]) -> Iterator[Page]:
        """Every match of one instant, in pages of `limit` rows, or of 10,000."""
        return pages_of(lambda of_page: self._ask(match, of_page), options)

    def batches(self, match: Match, **options: Unpack[ReadOptions]) -> pa.RecordBatchReader:
        """Streams an answer of any size. If no server can finish it, the reader raises, and never just ends."""
        return self._ask(match, options).batches()

    def count(self, match: Match, **version: Unpack[Version]) -> int:
        return int(self._servers.read(f"{self._path}/lookup", {**match.fields, **version, "count": True})["count"])

    def status(self) -> IndexStatus:
        status: IndexStatus = self._servers.read(self._path)
        return status

    def wait(
        self, timeout: float | None = None, progress: Callable[[IndexStatus], object] | None = None
    ) -> IndexStatus:
        """Returns once it is ready, and raises `not_ready` if the build fails. After a `TimeoutError` the build goes on."""
        start = time.monotonic()
        while True:
            status: IndexStatus = self._servers.read(f"{self._path}?wait_ms=500")
            if progress:
                progress(status)
            if status["state"] == "ready":
                return status
            if status["state"] == "failed":
                raise TidemarkError("not_ready", f"The build of index '{self.name}' failed: {status['reason']}")
            if timeout is not None and time.monotonic() - start >= timeout:
                raise TimeoutError(f"Index '{self.name}' is still building")

    def abort(self) -> None:
        """Fails a running build. A ready index stays as it is."""
        end_index(self._servers, self._table_path, self.name, "POST", f"{self._path}/abort")

    def drop(self) -> None:
        end_index(self._servers, self._table_path, self.name, "DELETE", self._path)

    def _ask(self, match: Match, options: Mapping[str, object]) -> Answer:
        return Answer(self._servers, f"{self._path}/lookup", {**match.fields, **options})
