"""Starts MinIO, the proxies and the nodes on loopback, and stops them."""

import asyncio
import contextlib
import json
import os
import random
import secrets
import socket
import subprocess
import urllib.request
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from ..load.lake import s3_put
from ..record import Json
from .link import Link
from .node import Node

# These make small tables go through what large ones do: many tasks, segments, merges, checkpoints and trimmed logs.
NODE_OPTIONS = [
    "--cache-mib=4",
    "--disk-cache-mib=64",
    "--set=upkeep_millis=2000",
    "--set=clean_millis=3000",
    "--set=checkpoint_slots=20",
    "--set=task_rows=400",
    "--set=segment_rows=2500",
    "--set=small_run_rows=100",
    "--set=settle_rows_per_key=4",
    "--set=file_rows=500",
]
_JAVA_OPTIONS = "-Xmx768m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:+ExitOnOutOfMemoryError"


class Cluster:
    def __init__(self, program: Path, folder: Path) -> None:
        self.servers: list[Node] = []
        self.workers: list[Node] = []
        self.lake = folder / "lake"
        self._program = program
        self._folder = folder
        self._ports = _free_ports()
        self._cleanup = contextlib.ExitStack()
        self._minio_port: int | None = None
        self._secret = secrets.token_hex(16)

    @property
    def nodes(self) -> list[Node]:
        return self.servers + self.workers

    @contextlib.asynccontextmanager
    async def running(self, store: str, servers: int, workers: int) -> AsyncIterator[None]:
        self.lake.mkdir(parents=True)
        with self._cleanup:
            if store == "s3":
                await self._start_minio()
            self.servers = [await self._start_node("server", number) for number in range(servers)]
            self.workers = [await self._start_node("worker", number) for number in range(workers)]
            for node in self.nodes:
                await self.until_healthy(node)
            yield

    async def until_healthy(self, node: Node) -> None:
        """A node exits if its store is away when it starts, so this starts it again as a supervisor would."""
        for _ in range(900):
            if await get(node.url + "/health"):
                return
            if node.has_exited():
                node.start()
            await asyncio.sleep(0.2)
        raise TimeoutError(f"Cannot start {node.name}. See {node.log}.")

    async def _start_minio(self) -> None:
        self._minio_port = next(self._ports)
        address = f"127.0.0.1:{self._minio_port}"
        environment = {"MINIO_ROOT_USER": "history", "MINIO_ROOT_PASSWORD": self._secret}
        environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
        command = ["minio", "server", "--quiet", "--address", address, str(self._folder / "store")]
        log = self._cleanup.enter_context(open(self._folder / "minio.log", "wb"))
        minio = self._cleanup.enter_context(subprocess.Popen(command, env=os.environ | environment, stdout=log, stderr=log))
        self._cleanup.callback(minio.kill)
        for _ in range(300):
            if s3_put(f"http://{address}/history", f"history:{self._secret}", b""):
                return
            await asyncio.sleep(0.2)
        raise TimeoutError(f"Cannot start MinIO. See {log.name}.")

    async def _start_node(self, role: str, number: int) -> Node:
        name, port = f"{role}-{number + 1}", next(self._ports)
        disk = self._folder / "disks" / name
        command = [str(self._program), "node", f"--role={role}", f"--name={name}", f"--listen=127.0.0.1:{port}"]
        command += [f"--dir={disk}", f"--allow={self.lake}", "--slots=3", *NODE_OPTIONS]
        environment = {"TIDEMARK_JAVA_OPTS": _JAVA_OPTIONS, "AWS_EC2_METADATA_DISABLED": "true"}
        peer_link, peer_url, store_link = None, name, None
        if role == "server":
            peer_link, peer_url = await self._link(port)
            command.append(f"--url={peer_url}")
        if self._minio_port:
            store_link, endpoint = await self._link(self._minio_port)
            environment |= {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}
            environment |= {"AWS_ACCESS_KEY_ID": "history", "AWS_SECRET_ACCESS_KEY": self._secret}
        command.append(f"--store={'s3://history/tidemark' if store_link else self._folder / 'store'}")
        log = self._folder / f"{name}.log"
        node = Node(name, f"http://127.0.0.1:{port}", peer_url, peer_link, store_link, disk, log, command, environment)
        node.start()
        self._cleanup.callback(node.kill)
        return node

    async def _link(self, target_port: int) -> tuple[Link, str]:
        link, port = Link(target_port), next(self._ports)
        self._cleanup.callback((await link.listen(port)).close)
        return link, f"http://127.0.0.1:{port}"


async def get(url: str) -> Json:
    """An unrecorded look at the cluster. It is empty if there is no good answer within a second."""

    def fetch() -> Json:
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=1) as response:
                return dict(json.load(response))
        except OSError:
            return {}

    return await asyncio.to_thread(fetch)


def _free_ports() -> Iterator[int]:
    """They lie below the ephemeral range, so no outgoing connection takes the port of a node that is down."""
    for port in range(random.randrange(10000, 19000), 20000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield port
