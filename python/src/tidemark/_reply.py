import json
import os
from collections.abc import Iterator
from typing import Any

import urllib3
from urllib3.exceptions import ProtocolError


class Reply:
    """A reply whose headers are known to be whole. Its body is JSON or Arrow, which show their own end.

    `http.client` takes a closed connection for the end of the headers, so only a byte of the body proves them.
    """

    def __init__(self, response: urllib3.BaseHTTPResponse) -> None:
        self._response = response
        self._owner = os.getpid()
        self._start = response.read(1)
        if not self._start and response.headers.get("Content-Length") != "0":
            self.close()
            raise ProtocolError("The reply ended early")
        self.status = response.status
        self.headers = response.headers

    def read(self, size: int) -> bytes:
        if self._owner != os.getpid():
            raise ProtocolError("The reply is for the process that this one was forked from")
        start, self._start = self._start, b""
        return start + self._response.read(size - len(start)) if size > len(start) else start

    def json(self) -> Any:
        return json.loads(b"".join(iter(lambda: self.read(1 << 20), b"")))

    def lines(self) -> Iterator[bytes]:
        """Each whole line, as soon as it has come."""
        pending, self._start = self._start, b""
        while piece := self._response.read1(1 << 16):
            *whole, pending = (pending + piece).split(b"\n")
            yield from whole

    def has_proven_end(self) -> bool:
        return "Content-Length" in self.headers or self._response.chunked

    def drain(self) -> None:
        if self._owner == os.getpid():
            self._response.drain_conn()

    def close(self) -> None:
        if self._owner == os.getpid():
            self._response.close()
            self._response.release_conn()
