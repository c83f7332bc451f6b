"""Runs one server, and kills or freezes it whenever its turn finds it the sequencer of the table under test."""

import signal
import subprocess
import sys
import time

from ..load.api import peek
from .schedule import FAULT_SECONDS, INDEX, sleep_until, turns


def victim(url: str, command: list[str]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    server = subprocess.Popen(command)
    try:
        for turn in turns():
            if server.poll() is not None:
                raise SystemExit(f"Cannot go on: the server exited by itself, with status {server.returncode}.")
            if not _is_due(url) or time.time() > turn.start:
                continue
            sleep_until(turn.start)
            server.send_signal(signal.SIGKILL if turn.kind == "kill" else signal.SIGSTOP)
            sleep_until(turn.start + FAULT_SECONDS[turn.kind])
            if turn.kind == "kill":
                server.wait()
                server = subprocess.Popen(command)
            else:
                server.send_signal(signal.SIGCONT)
    finally:
        server.kill()
        server.wait()


def _is_due(url: str) -> bool:
    tables = (peek(f"{url}/v1/tables/{name}") for name in peek(f"{url}/v1/tables").get("tables", []))
    return any(
        table["sequencer"] == url and index["name"] == INDEX and index["state"] == "building"
        for table in tables
        for index in table.get("indexes", [])
    )
