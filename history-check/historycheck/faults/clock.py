"""One process's wall clock, which libfaketime moves. Its monotonic clock stays true, as when a time is set."""

from pathlib import Path


class Clock:
    def __init__(self, library: Path, file: Path) -> None:
        if not library.is_file():
            raise SystemExit(f"Cannot move clocks: {library} is not a file. Give the path of libfaketimeMT.so.1.")
        self._file = file
        self.environment = {
            "LD_PRELOAD": str(library.absolute()),
            "FAKETIME_TIMESTAMP_FILE": str(file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        self.set_ahead(0)

    def set_ahead(self, seconds: int) -> None:
        draft = self._file.with_suffix(".draft")
        draft.write_text(f"{seconds:+}\n")
        draft.replace(self._file)
