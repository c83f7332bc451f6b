"""Starts MinIO, the proxies and the nodes, and stops them."""

import asyncio
import atexit
import contextlib
import os
import random
import secrets
import socket
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from ..load.api import peek
from ..load.follower import CATALOG, catalog_properties
from ..load.pipe import CHECK_HISTORY
from ..record import HELD_LEVEL, Json
from .clock import Clock
from .disk import Disk
from .further import FurtherStore
from .link import Link, Mode
from .lost_time import LostTime
from .minio import BUCKET, minio
from .network import STORE, Network
from .node import Node

# These make small tables go through what large ones do: many tasks, segments, merges, checkpoints and trimmed logs.
NODE_OPTIONS = [
    "--cache-mib=4",
    "--disk-cache-mib=64",
    "--level-delay-seconds=1",
    "--set=upkeep_millis=2000",
    "--set=clean_millis=3000",
    "--set=checkpoint_slots=20",
    "--set=task_rows=400",
    "--set=spread_pages=3",
    "--set=plan_rows_per_match=1",
    "--set=segment_rows=2500",
    "--set=small_run_rows=100",
    "--set=settle_rows_per_key=4",
    "--set=key_index_rows=2800",
    "--set=tail_heap_keys=300",
    "--set=pack_parts=4",
    "--set=file_rows=500",
]
HOLD_LEVEL = f"--feature-level={HELD_LEVEL}"
_FURTHER_STORES = ["data-1", "data-2", "upload-1", "upload-2"]
_LOOPBACK = "127.0.0.1"
_JAVA_OPTIONS = "-Xmx768m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:+ExitOnOutOfMemoryError"


class Cluster:
    """If `separate`, each node has a network namespace and a disk of its own. Otherwise all are on loopback."""

    def __init__(
        self, program: Path, first: Path, folder: Path, separate: bool, faketime: Path | None, settings: list[str]
    ) -> None:
        """Nodes run the program `first` until they are upgraded. An older one may not know the settings."""
        self.servers: list[Node] = []
        self.workers: list[Node] = []
        self.lake = str(folder / "lake")
        self.source = folder / "source"
        self.java_writer: Node
        self.client_environment: dict[str, str] = {}
        self.network = Network() if separate else None
        self.store_disk: Disk | None = None
        self.further: list[FurtherStore] = []
        self._program = program
        self._first = first
        self._folder = folder
        self._faketime = faketime
        self.stops_clocks = False
        self.trusts_clocks = False
        self._overrides = [f"--set={setting}" for setting in settings]
        self._ports = free_ports()
        self._cleanup = contextlib.ExitStack()
        self._minio_port: int | None = None
        self._environment = {"TIDEMARK_JAVA_OPTS": _JAVA_OPTIONS, "AWS_EC2_METADATA_DISABLED": "true"}
        os.environ["TIDEMARK_TOKEN"] = secrets.token_hex(16)

    def upgrade(self, node: Node) -> None:
        """From its next start the node runs the program under test, and does not hold the feature level down."""
        node.command[:] = [
            str(self._program) if word == str(self._first) else word for word in node.command if word != HOLD_LEVEL
        ]
        node.command += ["--trust-clocks"] if self.trusts_clocks else []
        node.command += self._overrides if self._first != self._program else []

    @property
    def nodes(self) -> list[Node]:
        return self.servers + self.workers

    @contextlib.asynccontextmanager
    async def running(
        self, store: str, servers: int, workers: int, several_stores: bool, drives: int
    ) -> AsyncIterator[None]:
        Path(self.lake).mkdir(parents=True)
        self.source.mkdir()
        lines = [f"{key}={value}\n" for key, value in catalog_properties(self.source).items()]
        (self._folder / "catalog.properties").write_text("".join(lines))
        with self._cleanup:
            secret = secrets.token_hex(16)
            if store == "s3":
                self._minio_port = next(self._ports)
                server = minio(self._folder, self._minio_port, secret, drives=drives)
                self.client_environment = self._cleanup.enter_context(server)
                self._environment |= self.client_environment
                self.lake = f"s3://{BUCKET}/lake"
            elif self.network:
                self.store_disk = self._disk(self._folder / "store")
            if store != "s3":
                await self._mark_folder(self._folder / "store" / "tidemark")
            if several_stores:
                self.further = [await self._further_store(name, secret) for name in _FURTHER_STORES]
            self.servers = [await self._start_node("server", number) for number in range(servers)]
            self.workers = [await self._start_node("worker", number) for number in range(workers)]
            for node in self.nodes:
                await self.until_healthy(node)
            self.java_writer = self._start_java_writer()
            await self.until_healthy(self.java_writer)
            yield

    async def until_healthy(self, node: Node) -> None:
        for _ in range(900):
            if await get(node.url + "/health"):
                return
            if node.has_exited():
                break
            await asyncio.sleep(0.2)
        raise RuntimeError(f"Cannot start {node.name}. See {node.log}.")

    async def lose(self, store: FurtherStore) -> None:
        """Retires a data folder, which then comes back."""
        main = self._folder / "store" / "tidemark"
        with store.away(Mode.BROKEN):
            await asyncio.to_thread(store.salvage, main)
            # It is refused until the feature level has risen.
            for _ in range(20):
                command = [self._program, "retire-store", store.address, f"--store={main}"]
                retiring = await asyncio.create_subprocess_exec(*map(str, command), env=os.environ | self._environment)
                if await retiring.wait() == 0:
                    self.further.remove(store)
                    return
                await asyncio.sleep(2)
        raise RuntimeError(f"Cannot retire {store.address}")

    async def _further_store(self, name: str, secret: str) -> FurtherStore:
        option, folder = f"--{name.split('-')[0]}-store", self._folder / name
        folder.mkdir()
        if not self._minio_port:
            await self._mark_folder(folder)
            return FurtherStore(option, str(folder))
        port = next(self._ports)
        self._cleanup.enter_context(minio(folder, port, secret, name))
        link, endpoint = await self._link(_LOOPBACK, port)
        return FurtherStore(option, f"s3://{name}/tidemark?endpoint={endpoint}", link)

    async def _mark_folder(self, folder: Path) -> None:
        marking = await asyncio.create_subprocess_exec(self._program, "init", folder, stdout=asyncio.subprocess.DEVNULL)
        if await marking.wait():
            raise RuntimeError("Cannot mark the store's folder")

    async def _start_node(self, role: str, number: int) -> Node:
        name, port = f"{role}-{number + 1}", next(self._ports)
        host = self.network.add_host() if self.network else _LOOPBACK
        url, disk, log = f"http://{host}:{port}", self._folder / name, self._folder / f"{name}.log"
        node = Node(name, host, url, url, disk / "node", log, [], dict(self._environment))
        # Reads trust a panel only if it spans machines.
        node.environment["TIDEMARK_MACHINE"] = name
        if self.network:
            node.disk = self._disk(disk)
            # "ip netns exec" would copy the mounts, and the copies would keep other nodes' disks busy.
            node.command += ["nsenter", f"--net=/run/netns/{host}"]
        else:
            node.peer_link, node.peer_url = await self._link(_LOOPBACK, port)
        if self._faketime:
            node.clock = Clock(self._faketime, self._folder / f"{name}.clock")
            node.environment |= node.clock.environment
        if self.stops_clocks:
            node.lost_time = LostTime(self._folder / f"{name}.lost")
            node.environment |= node.lost_time.environment
        if self._minio_port:
            node.store_link, endpoint = await self._link(STORE if self.network else _LOOPBACK, self._minio_port)
            node.environment |= {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}
        store = f"s3://{BUCKET}/tidemark" if self._minio_port else self._folder / "store" / "tidemark"
        node.command += [str(self._first), "node", f"--role={role}", f"--name={name}", f"--store={store}"]
        node.command += [f"--listen={host}:{port}", f"--url={node.peer_url}", f"--dir={node.folder}"]
        node.command += [f"--allow={self.lake}", "--slots=3", *NODE_OPTIONS]
        node.command += ["--trust-clocks"] if self.trusts_clocks else []
        node.command += self._overrides if self._first == self._program else []
        node.command += [f"--allow={self.source}", f"--catalog={CATALOG}={self._folder}/catalog.properties"]
        node.command += [f"{further.option}={further.address}" for further in self.further]
        node.command += [HOLD_LEVEL] if role == "server" else []
        node.start()
        self._cleanup.callback(node.kill)
        return node

    def _start_java_writer(self) -> Node:
        """It runs beside the clients, and reaches the store with no link between."""
        url, name = f"http://{_LOOPBACK}:{next(self._ports)}", "java-writer"
        command = [str(CHECK_HISTORY), name, url, *(server.url for server in self.servers)]
        log = self._folder / f"{name}.log"
        writer = Node(name, _LOOPBACK, url, url, self._folder / name, log, command, self._environment)
        writer.start()
        self._cleanup.callback(writer.kill)
        return writer

    def _disk(self, mount: Path) -> Disk:
        disk = Disk(mount)
        self._cleanup.callback(disk.detach)
        return disk

    async def _link(self, address: str, target_port: int) -> tuple[Link, str]:
        link, port = Link(target_port), next(self._ports)
        self._cleanup.callback((await link.listen(address, port)).close)
        return link, f"http://{address}:{port}"


async def get(url: str) -> Json:
    return await asyncio.to_thread(peek, url)


def free_ports() -> Iterator[int]:
    """They lie below the ephemeral range, so no outgoing connection takes the port of a node that is down."""
    for port in range(random.randrange(10000, 19000), 20000):
        holder = socket.socket()
        try:
            holder.bind((_LOOPBACK, port))
        except OSError:
            holder.close()
            continue
        # A node can now listen there, while another run's search finds it taken.
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        atexit.register(holder.close)
        yield port
