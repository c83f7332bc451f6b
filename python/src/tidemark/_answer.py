import io
import zlib
from collections.abc import Iterator, Mapping

import pyarrow as pa
from urllib3.exceptions import HTTPError, ProtocolError

from ._errors import TidemarkError
from ._reply import Reply
from ._servers import Server, Servers

ACCEPT_ARROW = {"Accept": "application/vnd.apache.arrow.stream"}
SKIP_BYTES = 1 << 20
# A reply that keeps ending at one place has a fault that no other server will mend.
TRIES_AT_ONE_PLACE = 3


class Answer(io.RawIOBase):
    """A lookup's Arrow stream, as a file.

    When its server fails it asks again at the same instant, and skips what it has given out. A checksum must show that to be
    the same, since the table or index may have been replaced.
    """

    def __init__(self, servers: Servers, path: str, request: Mapping[str, object]) -> None:
        self._servers = servers
        self._path = path
        self._reply: Reply | None = None
        self._reply = servers.retry(lambda server: server.open("POST", path, request, ACCEPT_ARROW))
        self.instant = int(self._reply.headers["Tidemark-Instant"])
        self.snapshot_id = _snapshot_of(self._reply)
        self.next_page: str | None = None
        self._pinned = {**request, "at": self.instant, "at_time": None, "snapshot_id": None}
        self._given_bytes = 0
        self._given_checksum = 0
        self._tries_here = 0

    def batches(self) -> pa.RecordBatchReader:
        stream = pa.ipc.open_stream(self)
        return pa.RecordBatchReader.from_batches(stream.schema, self._batches_of(stream))

    def readable(self) -> bool:
        return True

    def read(self, size: int = -1) -> bytes:
        self._tries_here = 0
        data = self._servers.retry(lambda server: self._read_on(server, size))
        self._given_bytes += len(data)
        self._given_checksum = zlib.crc32(data, self._given_checksum)
        return data

    def close(self) -> None:
        self._hang_up()
        super().close()

    def _batches_of(self, stream: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
        with self:
            for batch, metadata in stream.iter_batches_with_custom_metadata():
                if metadata and b"next" in metadata:
                    self.next_page = metadata[b"next"].decode()
                yield batch
            if self._reply is not None:
                self._reply.drain()

    def _read_on(self, server: Server, size: int) -> bytes:
        try:
            reply = self._rejoin(server) if self._reply is None else self._reply
            self._tries_here += 1
            return _exactly(reply, size)
        except HTTPError as cut:
            self._hang_up()
            if self._tries_here == TRIES_AT_ONE_PLACE:
                raise self._cut_short("The server's log has the cause.") from cut
            raise

    def _rejoin(self, server: Server) -> Reply:
        reply = self._reply = server.open("POST", self._path, self._pinned, ACCEPT_ARROW)
        checksum = 0
        for left in range(self._given_bytes, 0, -SKIP_BYTES):
            checksum = zlib.crc32(reply.read(min(left, SKIP_BYTES)), checksum)
        if checksum != self._given_checksum or _snapshot_of(reply) != self.snapshot_id:
            raise self._cut_short("The table or index was altered meanwhile, so read them again.")
        return reply

    def _hang_up(self) -> None:
        if self._reply is not None:
            self._reply.close()
            self._reply = None

    def _cut_short(self, advice: str) -> TidemarkError:
        return TidemarkError("unavailable", f"The rows at instant {self.instant} were cut short. {advice}")


def _exactly(reply: Reply, size: int) -> bytes:
    """Arrow reads nothing after its closing mark, and would take an earlier end for that mark."""
    data = b""
    while len(data) < size:
        more = reply.read(size - len(data))
        if not more:
            raise ProtocolError("The reply ended early")
        data += more
    return data


def _snapshot_of(reply: Reply) -> int | None:
    text = reply.headers.get("Tidemark-Snapshot")
    return None if text is None else int(text)
