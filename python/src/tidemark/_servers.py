import json
import os
import random
import ssl
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import tenacity
import urllib3
from urllib3.exceptions import HTTPError

from ._errors import TidemarkError
from ._json import to_json
from ._reply import Reply

T = TypeVar("T")

CONNECT_SECONDS = 3.0
KEPT_CONNECTIONS = 32


class TryAgain(Exception):
    pass


class Connections:
    """Each process has its own, since two that shared a connection would take each other's replies."""

    def __init__(self, open_pool: Callable[[], urllib3.PoolManager]) -> None:
        self._open_pool = open_pool
        self._own = os.getpid(), open_pool()
        # Closing one takes locks, which a thread of the parent may have held at the fork.
        self._inherited: list[urllib3.PoolManager] = []

    def pool(self) -> urllib3.PoolManager:
        owner, pool = self._own
        if owner != os.getpid():
            self._inherited.append(pool)
            pool = self._open_pool()
            self._own = os.getpid(), pool
        return pool


class Server:
    """Makes single attempts."""

    def __init__(self, url: str, connections: Connections) -> None:
        parts = urllib3.util.parse_url(url)
        if parts.scheme not in ("http", "https") or not parts.host:
            raise ValueError(f"Invalid server {url!r}: it must look like http://host:7420")
        self.url = url.rstrip("/")
        self._connections = connections

    def open(self, method: str, path: str, body: object, headers: Mapping[str, str]) -> Reply:
        pool = self._connections.pool()
        response = pool.request(
            method,
            self.url + path,
            body=body if isinstance(body, bytes) else None,
            json=None if isinstance(body, bytes) else to_json(body),
            headers={**pool.headers, **headers},
            preload_content=False,
            redirect=False,
            retries=False,
        )
        reply = Reply(response)
        if reply.status != 200:
            raise _error_in(reply)
        return reply

    def call(self, method: str, path: str, body: object = None, headers: Mapping[str, str] | None = None) -> Any:
        return self.open(method, path, body, headers or {}).json()


class Servers:
    """Stays with one server, and moves to the next when it fails."""

    def __init__(
        self, urls: Sequence[str], token: str | None, ca_file: str | None, timeout: float, patience: float
    ) -> None:
        if not urls:
            raise ValueError("Give at least one server")
        self._connections = Connections(
            lambda: urllib3.PoolManager(
                num_pools=len(urls),
                maxsize=KEPT_CONNECTIONS,
                headers={"Authorization": f"Bearer {token.strip()}"} if token else {},
                ca_certs=ca_file,
                timeout=urllib3.Timeout(connect=min(CONNECT_SECONDS, timeout), read=timeout),
            )
        )
        self._servers = [Server(url.strip(), self._connections) for url in urls]
        self._current = random.SystemRandom().randrange(len(urls))
        self._patience = patience

    def retry(self, attempt: Callable[[Server], T]) -> T:
        retrying = tenacity.Retrying(
            retry=tenacity.retry_if_exception_type(TryAgain),
            stop=tenacity.stop_after_delay(self._patience) & tenacity.stop_after_attempt(len(self._servers)),
            wait=tenacity.wait_random_exponential(multiplier=0.01, max=0.5),
            reraise=True,
        )
        try:
            result: T = retrying(self._try_once, attempt)
            return result
        except TryAgain as failure:
            raise TidemarkError("unavailable", str(failure)) from failure.__cause__

    def read(self, path: str, body: object = None) -> Any:
        return self.retry(lambda server: server.call("GET" if body is None else "POST", path, body))

    def close(self) -> None:
        self._connections.pool().clear()

    def _try_once(self, attempt: Callable[[Server], T]) -> T:
        position = self._current
        server = self._servers[position]
        try:
            return attempt(server)
        except (TryAgain, HTTPError, json.JSONDecodeError, UnicodeDecodeError) as failure:
            if any(isinstance(cause, ssl.SSLCertVerificationError) for cause in failure.args):
                raise TidemarkError("unauthorized", f"Cannot trust {server.url}: {failure}") from failure
            self._current = (position + 1) % len(self._servers)
            raise TryAgain(f"{server.url}: {failure}") from failure


def _error_in(reply: Reply) -> Exception:
    try:
        error = reply.json()
        code, message = error["error"], error["message"]
    except (ValueError, KeyError, TypeError):
        code = "unavailable" if reply.status >= 500 or not reply.has_proven_end() else "internal"
        message = f"The reply has HTTP status {reply.status}. Check that it is from a Tidemark server."
    # A proxy's own error says nothing of what the server did.
    if code == "unavailable" or reply.status in (429, 502, 503, 504):
        return TryAgain(message)
    return TidemarkError(code, message)
