"""A program beside the clients that answers each line with a line of JSON."""

import json
import threading
from pathlib import Path
from subprocess import PIPE, Popen
from typing import IO

from ..record import Json

CHECK_HISTORY = Path(__file__).parents[3] / "bin/check-history"


class Pipe:
    def __init__(self, *arguments: str, log: IO[str] | None = None) -> None:
        self._process = Popen([CHECK_HISTORY, *arguments], stdin=PIPE, stdout=PIPE, stderr=log, encoding="utf-8")
        self._turn = threading.Lock()

    def ask(self, question: Json | str) -> Json:
        assert self._process.stdin and self._process.stdout
        with self._turn:
            print(question if isinstance(question, str) else json.dumps(question), file=self._process.stdin, flush=True)
            return dict(json.loads(self._process.stdout.readline()))

    def close(self) -> None:
        self._process.communicate()
