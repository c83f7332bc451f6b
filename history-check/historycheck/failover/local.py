"""A cluster on this machine with the default settings and a folder store, whose servers run as victims."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from ..faults.cluster import free_ports
from ..load.api import peek

_ROLES = ["server"] * 3 + ["worker"]


@contextlib.contextmanager
def local_cluster(program: Path, folder: Path, data: str) -> Iterator[list[str]]:
    """Yields the servers' URLs."""
    folder.mkdir(parents=True)
    Path(data).mkdir(parents=True, exist_ok=True)
    servers = []
    with contextlib.ExitStack() as cleanup:
        for role, port in zip(_ROLES, free_ports()):
            url = f"http://127.0.0.1:{port}"
            command = [str(program), "node", f"--role={role}", f"--store={folder / 'store'}", f"--allow={data}"]
            command += [f"--listen=127.0.0.1:{port}", f"--dir={folder / str(port)}"]
            if role == "server":
                command = [sys.executable, "-m", "historycheck", "victim", f"--url={url}", "--", *command]
                servers.append(url)
            log = cleanup.enter_context(open(folder / f"{role}-{port}.log", "wb"))
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log)).terminate)
        deadline = time.monotonic() + 120
        while not all(peek(f"{url}/health") for url in servers):
            if time.monotonic() > deadline:
                raise SystemExit(f"Cannot start the servers. See the logs in {folder}.")
            time.sleep(0.2)
        yield servers
