"""The cluster that `tidemark cluster up` makes on this machine, with its servers run as victims."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from ..faults.cluster import free_ports
from ..faults.minio import BUCKET, minio
from ..load.api import peek
from ..load.lake import s3_put
from .slowstore import slowed

_TIMES_SLOWER = 10


@contextlib.contextmanager
def local_cluster(program: Path, folder: Path, store: str, slow_uploads: bool) -> Iterator[tuple[list[str], str]]:
    """Yields the servers' URLs, and the place for the benchmark's files."""
    (folder / "data").mkdir(parents=True)
    data, up = str(folder / "data"), ["cluster", "up", f"--dir={folder}", "--servers=3", "--workers=1"]
    with contextlib.ExitStack() as cleanup:
        if store == "s3":
            os.environ |= cleanup.enter_context(minio(folder, next(free_ports())))
            os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
            data, up = f"s3://{BUCKET}/data", [*up, f"--store=s3://{BUCKET}/tidemark"]
        up.append(f"--allow={data}")
        if slow_uploads:
            endpoint = os.environ["AWS_ENDPOINT_URL"]
            s3_put(f"{endpoint}/slow", f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}", b"")
            port = cleanup.enter_context(slowed(int(endpoint.rpartition(":")[2]), _TIMES_SLOWER))
            up += ["--", f"--upload-store=s3://{BUCKET}/uploads"]
            up.append(f"--upload-store=s3://slow/uploads?endpoint=http://127.0.0.1:{port}")
        for arguments in up, ["cluster", "down", f"--dir={folder}"]:
            subprocess.run([program, *arguments], stdout=subprocess.DEVNULL, check=True)
        servers = []
        for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
            command = node["command"]
            if node["role"] == "server":
                command = [sys.executable, "-m", "historycheck", "victim", f"--url={node['url']}", "--", *command]
                servers.append(node["url"])
            log = cleanup.enter_context(open(folder / "logs" / f"{node['name']}.log", "ab"))
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log)).terminate)
        deadline = time.monotonic() + 120
        while not all(peek(f"{url}/health") for url in servers):
            if time.monotonic() > deadline:
                raise SystemExit(f"Cannot start the servers. See {folder / 'logs'}.")
            time.sleep(0.2)
        yield servers, data
