"""A loopback proxy that can be slow, silent or broken."""

import asyncio
import contextlib
import random
from enum import Enum


class Mode(Enum):
    OPEN = "passes everything"
    SLOW = "delays what it passes by up to 300 ms"
    SILENT = "keeps everything until it heals, so a request can land after its sender gave up or died"
    BROKEN = "closes connections"
    LOSSY = "passes requests, but closes the connection in place of one reply in three"


class Link:
    def __init__(self, target_port: int) -> None:
        self.mode = Mode.OPEN
        self._target_port = target_port

    async def listen(self, address: str, port: int) -> asyncio.Server:
        return await asyncio.start_server(self._connect, address, port, backlog=1024)

    async def _connect(self, from_caller: asyncio.StreamReader, to_caller: asyncio.StreamWriter) -> None:
        with contextlib.closing(to_caller), contextlib.suppress(OSError, asyncio.CancelledError):
            from_target, to_target = await asyncio.open_connection("127.0.0.1", self._target_port)
            await asyncio.gather(self._pass(from_caller, to_target, False), self._pass(from_target, to_caller, True))

    async def _pass(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, replies: bool) -> None:
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while content := await source.read(1 << 18):
                held = self.mode is Mode.SILENT
                while self.mode is Mode.SILENT:
                    await asyncio.sleep(0.05)
                if self.mode is Mode.SLOW:
                    await asyncio.sleep(random.uniform(0, 0.3))
                if self.mode is Mode.BROKEN or (self.mode is Mode.LOSSY and replies and random.random() < 1 / 3):
                    return
                sink.write(content)
                await sink.drain()
                if held and not replies:
                    # The target would drop a late request if it saw at once that its caller has gone.
                    await asyncio.sleep(0.1)
