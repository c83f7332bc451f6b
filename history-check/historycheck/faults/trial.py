"""A whole trial on this machine: a cluster, the recording clients in a process of their own, and faults."""

import asyncio
import os
import signal
import sys
from argparse import Namespace
from pathlib import Path

from ..load.driver import LOAD_BEGINS
from ..record import Fault, add_fault, now
from .cluster import Cluster
from .nemesis import Nemesis


async def trial(folder: Path, options: Namespace) -> None:
    this = asyncio.current_task()
    assert this
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, this.cancel)
    first = options.upgrade_from or options.program
    cluster = Cluster(options.program, first, folder / "cluster", options.separate, options.faketime, options.set)
    cluster.stops_clocks = options.stop_clocks
    cluster.trusts_clocks = options.trust_clocks
    async with cluster.running(options.store, options.servers, options.workers, options.several_stores, options.drives):
        arguments = [f"--dir={folder}", f"--lake={cluster.lake}", f"--seed={options.seed}", f"--rate={options.rate}"]
        arguments += [f"--seconds={options.seconds + 600}", *(f"--url={node.url}" for node in cluster.servers)]
        arguments += [f"--worker={node.peer_url}" for node in cluster.workers]
        arguments += [f"--java-writer={cluster.java_writer.url}", f"--lull={options.lull}"]
        arguments += [f"--source={cluster.source}", f"--bulk-rows={options.bulk_rows}"]
        arguments += [f"--delta-source={cluster.source / 'delta'}", *(["--engines"] if options.engines else [])]
        clients = await asyncio.create_subprocess_exec(
            sys.executable,
            "-m",
            "historycheck",
            "record",
            *arguments,
            stdout=asyncio.subprocess.PIPE,
            env=os.environ | cluster.client_environment,
        )
        try:
            assert clients.stdout
            if (await clients.stdout.readline()).decode().strip() == LOAD_BEGINS:
                await Nemesis(cluster, folder, options.seed, options.fault).work(
                    options.seconds, options.share_held, options.at_once, options.lose_store
                )
                for node in cluster.nodes:
                    if node.has_exited():
                        add_fault(folder, Fault("exited-unasked", now(), now(), [node.peer_url]))
                if clients.returncode is None:
                    clients.terminate()
            if await clients.wait():
                raise SystemExit("Cannot finish the record: the clients failed.")
        finally:
            if clients.returncode is None:
                clients.kill()
