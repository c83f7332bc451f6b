"""A MinIO on loopback with one bucket. The faults never touch it, only the links to it."""

import contextlib
import os
import secrets
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from ..load.lake import s3_put

BUCKET = "history"


@contextlib.contextmanager
def minio(folder: Path, port: int, secret: str = "", bucket: str = BUCKET, drives: int = 1) -> Iterator[dict[str, str]]:
    """Yields its address and credentials as environment variables."""
    user, secret, address = "history", secret or secrets.token_hex(16), f"127.0.0.1:{port}"
    environment = os.environ | {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": secret}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
    place = str(folder / "store")
    if drives > 1:
        place += f"/drive{{1...{drives}}}"
        # Otherwise it refuses drives that share the system's disk.
        environment["MINIO_CI_CD"] = "1"
    command = ["minio", "server", "--quiet", "--address", address, place]
    with (
        open(folder / "minio.log", "wb") as log,
        subprocess.Popen(command, env=environment, stdout=log, stderr=log) as process,
    ):
        try:
            deadline = time.monotonic() + 120
            while not s3_put(f"http://{address}/{bucket}", f"{user}:{secret}", b""):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"Cannot start MinIO. See {log.name}.")
                time.sleep(0.2)
            yield {"AWS_ENDPOINT_URL": f"http://{address}", "AWS_ACCESS_KEY_ID": user, "AWS_SECRET_ACCESS_KEY": secret}
        finally:
            process.kill()
