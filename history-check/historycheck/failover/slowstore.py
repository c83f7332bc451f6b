"""A loopback proxy behind which a store is a given number of times slower."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Iterator


@contextlib.contextmanager
def slowed(target_port: int, factor: float) -> Iterator[int]:
    """Yields the proxy's port. Each reply is held until its request has taken `factor` times as long."""
    loop = asyncio.new_event_loop()

    async def connect(from_caller: asyncio.StreamReader, to_caller: asyncio.StreamWriter) -> None:
        with contextlib.closing(to_caller), contextlib.suppress(OSError):
            from_store, to_store = await asyncio.open_connection("127.0.0.1", target_port)
            exchange = _Exchange(factor)
            await asyncio.gather(
                exchange.relay(from_caller, to_store, False), exchange.relay(from_store, to_caller, True)
            )

    server = loop.run_until_complete(asyncio.start_server(connect, "127.0.0.1", 0, backlog=1024))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        loop.call_soon_threadsafe(server.close)


class _Exchange:
    """The requests and replies of one connection."""

    def __init__(self, factor: float) -> None:
        self._factor = factor
        self._asked: float | None = None

    async def relay(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, replies: bool) -> None:
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while content := await source.read(1 << 18):
                if not replies:
                    self._asked = self._asked or time.monotonic()
                elif self._asked:
                    took, self._asked = time.monotonic() - self._asked, None
                    await asyncio.sleep((self._factor - 1) * took)
                sink.write(content)
                await sink.drain()
