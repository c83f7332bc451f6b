"""An ext4 file system in a file, which loses what was not synced when its power is cut. It needs root."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    def __init__(self, mount: Path) -> None:
        self._mount = mount
        self._image = mount.with_suffix(".img")
        mount.mkdir(parents=True)
        with open(self._image, "wb") as image:
            image.truncate(2 << 30)
        subprocess.run(["mkfs.ext4", "-q", "-i", "4096", "-E", "lazy_journal_init", self._image], check=True)
        self._attach()

    def cut_power(self) -> None:
        """Its users must be dead. A canary shows each time that unsynced data is really lost."""
        canary = self._mount / ".canary"
        canary.unlink(missing_ok=True)
        canary.write_text("unsynced")
        # On a plain folder, the call below would stop the file system around it.
        if not self._mount.is_mount():
            raise OSError(f"Cannot cut the power of {self._mount}: it is not mounted.")
        handle = os.open(self._mount, os.O_RDONLY)
        try:
            fcntl.ioctl(handle, _SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
        finally:
            os.close(handle)
        self.detach()
        self._attach()
        if canary.exists() and canary.read_text() == "unsynced":
            raise OSError(f"Cannot cut the power of {self._mount}: unsynced data survived.")

    def detach(self) -> None:
        subprocess.run(["umount", self._mount], check=True)

    def _attach(self) -> None:
        subprocess.run(["mount", "-o", "loop,commit=600,noinit_itable", self._image, self._mount], check=True)
