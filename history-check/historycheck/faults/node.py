"""One process of the cluster, with its disk and its links."""

import os
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .clock import Clock
from .disk import Disk
from .link import Link
from .lost_time import LostTime


@dataclass(eq=False)
class Node:
    """Clients call `url`. Other nodes call `peer_url`, which on loopback goes through `peer_link`."""

    name: str
    host: str
    url: str
    peer_url: str
    folder: Path
    log: Path
    command: list[str]
    environment: dict[str, str]
    peer_link: Link | None = None
    store_link: Link | None = None
    disk: Disk | None = None
    clock: Clock | None = None
    lost_time: LostTime | None = None
    _process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with open(self.log, "ab") as log:
            environment = os.environ | self.environment
            self._process = subprocess.Popen(
                self.command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def send(self, sent: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(sent)

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    def has_exited(self) -> bool:
        return self._process is not None and self._process.poll() is not None

    def empty_disk(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)

    def swap_disk(self) -> None:
        """Puts back the disk that was taken out at the last swap. The first swap leaves a copy."""
        old, spare = self.folder.with_suffix(".old"), self.folder.with_suffix(".spare")
        self.folder.mkdir(parents=True, exist_ok=True)
        if not old.exists():
            shutil.copytree(self.folder, old)
        self.folder.rename(spare)
        old.rename(self.folder)
        spare.rename(old)
