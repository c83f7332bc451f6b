"""Chooses faults, their victims and their lengths."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from math import inf
from pathlib import Path
from random import Random

from ..load.tables import tables
from ..record import LEVEL_RELEASED, STORE_LOST, Fault, add_fault, now
from .cluster import Cluster, get
from .harm import harm, is_possible
from .kinds import KINDS, Kind
from .node import Node

# Lengths and their weights. The longer ones outlast the retention and a lease, and then a store call's time-out.
_SECONDS = {(1, 5): 84, (9, 14): 13, (22, 28): 3}
# S3 refuses requests from a clock that is 15 minutes off.
_CLOCK_SECONDS = [-600, -20, -3, 0, 3, 20, 600]


class Nemesis:
    def __init__(self, cluster: Cluster, folder: Path, seed: int, names: list[str] | None) -> None:
        self._cluster = cluster
        self._folder = folder
        self._random = Random(seed)
        self._tables = tables(seed)
        self._stopped: set[Node] = set()
        self._until = inf
        self._names = [name for name in names or KINDS if is_possible(cluster, KINDS[name])]
        if names and names != self._names:
            raise SystemExit(f"Cannot make all of {names} with these options. See docs/history-check.md.")
        self._deck = self._deal()

    async def work(self, seconds: float, share_held: float, at_once: int, lose_store: bool) -> None:
        """The faults go on while the level is released, and that time does not count."""

        async def keep_time() -> None:
            await asyncio.sleep(seconds * share_held)
            if share_held < 1:
                await self._upgrade()
            if lose_store:
                await self._lose_store()
            self._until = now() + seconds * (1 - share_held)

        await asyncio.gather(keep_time(), *(self._one_after_another() for _ in range(at_once)))

    async def _lose_store(self) -> None:
        store = self._cluster.further[0]
        while store.busy:
            await asyncio.sleep(0.1)
        start = now()
        await self._cluster.lose(store)
        add_fault(self._folder, Fault(STORE_LOST, start, now(), [node.peer_url for node in self._cluster.nodes]))

    async def _upgrade(self) -> None:
        """Restarts the nodes one at a time, as an operator would."""
        for node in self._random.sample(self._cluster.nodes, len(self._cluster.nodes)):
            async with self._claim({node}):
                self._cluster.upgrade(node)
                start = now()
                async with harm(self._cluster, KINDS["terminate"], [node]):
                    await asyncio.sleep(1)
            add_fault(self._folder, Fault(LEVEL_RELEASED, start, now(), [node.peer_url]))

    @contextlib.asynccontextmanager
    async def _claim(self, nodes: set[Node]) -> AsyncIterator[None]:
        """Only one fault at a time may stop and start a process."""
        while nodes & self._stopped:
            await asyncio.sleep(0.1)
        self._stopped |= nodes
        yield
        self._stopped -= nodes

    def _deal(self) -> Iterator[str]:
        """Every kind has its turn before any comes again."""
        while True:
            yield from self._random.sample(self._names, len(self._names))

    async def _one_after_another(self) -> None:
        while True:
            await asyncio.sleep(self._random.uniform(1, 4))
            if now() > self._until:
                return
            name = next(self._deck)
            kind = KINDS[name]
            victims = await self._victims(kind)
            async with self._claim(set(victims if kind.process else [])):
                seconds = self._random.uniform(*self._random.choices(list(_SECONDS), list(_SECONDS.values()))[0])
                start = now()
                ahead = self._move_clock(victims[0]) if kind.moves_clock else 0
                async with harm(self._cluster, kind, victims):
                    await asyncio.sleep(min(seconds, max(1, self._until - start)))
                if kind.stops_clocks:
                    ahead = -max(node.lost_time.seconds for node in victims if node.lost_time)
            urls = [node.peer_url for node in victims]
            add_fault(self._folder, Fault(name, start, now(), urls, ahead, delays_clients=kind.packets == "everyone"))

    def _move_clock(self, node: Node) -> float:
        """It stays wrong through the faults that follow."""
        assert node.clock
        ahead = self._random.choice(_CLOCK_SECONDS)
        node.clock.set_ahead(ahead)
        return ahead

    async def _victims(self, kind: Kind) -> list[Node]:
        cluster = self._cluster
        match kind.victims:
            case "all":
                return cluster.nodes
            case "workers":
                return cluster.workers
            case "worker":
                return [self._random.choice(cluster.workers)]
            case "most servers":
                return self._random.sample(cluster.servers, min(2, max(1, len(cluster.servers) - 1)))
            case "half":
                return self._random.sample(cluster.nodes, len(cluster.nodes) // 2)
            case "one" if self._random.random() < 0.35:
                return [self._random.choice(cluster.nodes)]
            case _:
                return [await self._sequencer()]

    async def _sequencer(self) -> Node:
        """That of some table, or any server if the cluster cannot say."""
        servers = self._cluster.servers
        asked = self._random.choice([node for node in servers if node not in self._stopped] or servers)
        table = await get(f"{asked.url}/v1/tables/{self._random.choice(self._tables).name}")
        return next((node for node in servers if node.peer_url == table.get("sequencer")), asked)
