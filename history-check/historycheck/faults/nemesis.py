"""Chooses faults and their victims, makes them, and mends them."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from random import Random

from ..record import Fault, add_fault, now
from .cluster import Cluster, get
from .link import Link, Mode
from .node import Node

NODE_FAULTS = ["kill", "freeze", "kill-old-disk", "cut-from-peers", "freeze", "kill-empty-disk", "terminate"]
GROUP_FAULTS = {"kill-workers": "kill", "kill-all": "kill"}
STORE_FAULTS = {
    "cut-off": Mode.SILENT,
    "cut-from-store": Mode.SILENT,
    "kill-in-flight": Mode.SILENT,
    "store-slow": Mode.SLOW,
    "store-silent": Mode.SILENT,
    "store-away": Mode.BROKEN,
    "store-loses-replies": Mode.LOSSY,
}
ALL_FAULTS = sorted({*NODE_FAULTS, *GROUP_FAULTS, *STORE_FAULTS})


class Nemesis:
    def __init__(self, cluster: Cluster, folder: Path, seed: int, kinds: list[str] | None) -> None:
        self._cluster = cluster
        self._folder = folder
        self._random = Random(seed)
        self._busy: set[Node] = set()
        has_proxy = cluster.servers[0].store_link is not None
        self._kinds = [kind for kind in kinds or [*NODE_FAULTS, *GROUP_FAULTS, *STORE_FAULTS] if has_proxy or kind not in STORE_FAULTS]
        self._deck = self._deal()

    async def work(self, until: float, at_once: int) -> None:
        await asyncio.gather(*(self._one_after_another(until) for _ in range(at_once if self._kinds else 0)))

    def _deal(self) -> Iterator[str]:
        """Every kind has its turn before any comes again, so a short run has them all."""
        while True:
            yield from self._random.sample(self._kinds, len(self._kinds))

    async def _one_after_another(self, until: float) -> None:
        while True:
            await asyncio.sleep(self._random.uniform(1, 4))
            if now() > until:
                return
            kind = next(self._deck)
            victims = await self._victims(kind)
            # The long ones outlast the retention, a worker's lease and the trimming of the log.
            seconds = self._random.uniform(9, 14) if self._random.random() < 0.15 else self._random.uniform(1, 5)
            start = now()
            async with self._harm(GROUP_FAULTS.get(kind, kind), victims):
                await asyncio.sleep(min(seconds, max(1, until - start)))
            add_fault(self._folder, Fault(kind, start, now(), [node.peer_url for node in victims]))

    async def _victims(self, kind: str) -> list[Node]:
        cluster = self._cluster
        if kind == "kill-all" or kind.startswith("store-"):
            return cluster.nodes
        if kind == "kill-workers":
            return cluster.workers
        if kind != "cut-from-peers" and self._random.random() < 0.2:
            return [self._random.choice(cluster.workers)]
        url = self._random.choice([node for node in cluster.servers if node not in self._busy] or cluster.servers).url
        names = (await get(f"{url}/v1/tables")).get("tables")
        table = await get(f"{url}/v1/tables/{self._random.choice(names)}") if names else {}
        sequencers = [node for node in cluster.servers if node.peer_url == table.get("sequencer")]
        return sequencers if sequencers and self._random.random() < 0.8 else [self._random.choice(cluster.servers)]

    @contextlib.asynccontextmanager
    async def _harm(self, kind: str, victims: list[Node]) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as mend:
            if kind in STORE_FAULTS:
                for node in victims:
                    mend.enter_context(_set(node.store_link, STORE_FAULTS[kind]))
            if kind in ("cut-off", "cut-from-peers"):
                mend.enter_context(_set(victims[0].peer_link, Mode.SILENT))
            if kind == "kill-in-flight":
                await asyncio.sleep(0.3)
            if kind.startswith(("kill", "freeze", "terminate")):
                # Two faults may overlap, but only one at a time handles a process.
                idle = [node for node in victims if node not in self._busy]
                self._busy.update(idle)
                mend.callback(self._busy.difference_update, idle)
                await mend.enter_async_context(self._frozen(idle) if kind == "freeze" else self._down(kind, idle))
                if kind == "kill-in-flight":
                    mend.callback(setattr, victims[0].store_link, "mode", Mode.OPEN)
            yield

    @contextlib.asynccontextmanager
    async def _frozen(self, nodes: list[Node]) -> AsyncIterator[None]:
        for node in nodes:
            node.send(signal.SIGSTOP)
        yield
        for node in nodes:
            node.send(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def _down(self, kind: str, nodes: list[Node]) -> AsyncIterator[None]:
        for node in nodes:
            node.send(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
        yield
        for node in nodes:
            node.kill()
            if kind == "kill-old-disk":
                node.swap_disk()
            if kind == "kill-empty-disk":
                node.empty_disk()
            node.start()
        await asyncio.gather(*map(self._cluster.until_healthy, nodes))


@contextlib.contextmanager
def _set(link: Link | None, mode: Mode) -> Iterator[None]:
    if link:
        link.mode = mode
    yield
    if link and link.mode is mode:
        link.mode = Mode.OPEN
