"""Stops both clocks of a frozen process, as when its machine is suspended. Under libfaketime that hangs a JVM."""

import struct
import subprocess
from pathlib import Path

# A thread may run this long after the signal, and its monotonic clock must not go back.
_SIGNAL_SECONDS = 0.05


class LostTime:
    def __init__(self, file: Path) -> None:
        library = file.with_name("lost_time.so")
        if not library.exists():
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        file.write_bytes(struct.pack("q", 0))
        self._file = file
        self.seconds = 0.0
        self.environment = {"LD_PRELOAD": str(library.absolute()), "LOST_TIME_FILE": str(file.absolute())}

    def add(self, frozen_seconds: float) -> None:
        self.seconds += frozen_seconds - _SIGNAL_SECONDS
        with self._file.open("r+b") as mapped:
            mapped.write(struct.pack("q", int(self.seconds * 1e9)))
