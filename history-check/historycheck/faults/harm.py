"""Makes one fault, and mends it."""

import asyncio
import contextlib
import random
import signal
import time
from collections.abc import AsyncIterator, Iterator

from .cluster import Cluster
from .kinds import Kind
from .link import Link, Mode
from .network import CLIENTS, STORE
from .node import Node

_SIGNALS = {"kill": signal.SIGKILL, "power": signal.SIGSTOP, "terminate": signal.SIGTERM, "freeze": signal.SIGSTOP}


def is_possible(cluster: Cluster, kind: Kind) -> bool:
    node = cluster.servers[0]
    lacks_link = (kind.store_link and not node.store_link) or (kind.peer_link and not node.peer_link)
    lacks_network = (kind.packets or kind.process == "power") and not cluster.network
    lacks_clock = (kind.moves_clock and not node.clock) or (kind.stops_clocks and not node.lost_time)
    lacks_stores = kind.further_store and not cluster.further
    return not lacks_stores and not lacks_link and not lacks_network and not lacks_clock


@contextlib.asynccontextmanager
async def harm(cluster: Cluster, kind: Kind, victims: list[Node]) -> AsyncIterator[None]:
    with contextlib.ExitStack() as mend:
        for node in victims:
            mend.enter_context(_set(node.store_link, kind.store_link))
            mend.enter_context(_set(node.peer_link, kind.peer_link))
        if kind.further_store and (present := [store for store in cluster.further if not store.busy]):
            mend.enter_context(random.choice(present).away(kind.further_store))
        if kind.packets and cluster.network:
            mend.enter_context(cluster.network.dropping(_routes(cluster, kind, victims)))
        if kind.process and kind.store_link:
            await asyncio.sleep(0.3)  # so that the link holds requests that outlive their sender
        if kind.process:
            _stop(cluster, kind, victims)
        stopped = time.monotonic()
        yield
        if kind.wakes_cut_off:
            # It cannot tell that time has passed, and has only its peers to learn from.
            _wake(kind, victims, stopped)
            await asyncio.sleep(2)
            return
    if kind.process == "freeze":
        _wake(kind, victims, stopped)
    elif kind.process:
        await _restart(cluster, kind, victims)


def _wake(kind: Kind, victims: list[Node], stopped: float) -> None:
    for node in victims:
        if kind.stops_clocks and node.lost_time:
            node.lost_time.add(time.monotonic() - stopped)
        node.send(signal.SIGCONT)


def _stop(cluster: Cluster, kind: Kind, victims: list[Node]) -> None:
    assert kind.process
    for node in victims:
        node.send(_SIGNALS[kind.process])
    if kind.process == "power" and cluster.network:
        for node in victims:
            cluster.network.unplug(node.host)
            node.kill()
        if _cuts_the_store(cluster, kind):
            cluster.java_writer.kill()
        for disk in [cluster.store_disk] * _cuts_the_store(cluster, kind) + [node.disk for node in victims]:
            if disk:
                disk.cut_power()


def _cuts_the_store(cluster: Cluster, kind: Kind) -> bool:
    """A folder store serves one machine, so its direct writer loses power with it."""
    return bool(cluster.store_disk) and kind.process == "power" and kind.victims == "all"


async def _restart(cluster: Cluster, kind: Kind, victims: list[Node]) -> None:
    for node in victims:
        node.kill()
    if kind.process == "power" and cluster.network:
        for node in victims:
            cluster.network.plug(node.host)
    for node in victims:
        if kind.disk == "old":
            node.swap_disk()
        elif kind.disk == "empty":
            node.empty_disk()
        node.start()
    await asyncio.gather(*map(cluster.until_healthy, victims))
    if _cuts_the_store(cluster, kind):
        cluster.java_writer.start()


def _routes(cluster: Cluster, kind: Kind, victims: list[Node]) -> list[tuple[str, str]]:
    peers = [node.host for node in cluster.nodes if node not in victims]
    inward = [(peer, node.host) for node in victims for peer in peers]
    if kind.packets == "one-way":
        return inward
    beyond = {"peers-and-store": [STORE], "everyone": [STORE, CLIENTS]}.get(str(kind.packets), [])
    return inward + [(node.host, other) for node in victims for other in peers + beyond]


@contextlib.contextmanager
def _set(link: Link | None, mode: Mode | None) -> Iterator[None]:
    if link and mode:
        link.mode = mode
    yield
    if link and link.mode is mode:
        link.mode = Mode.OPEN
