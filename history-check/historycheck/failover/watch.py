"""Keeps a build running on the benchmark's table, and records small commits and lookups through each server."""

import itertools
import threading
import uuid
from collections.abc import Callable
from functools import partial

from ..load.api import Api
from ..record import NO_REPLY, Call, Fault, Json, now
from .schedule import FAULT_SECONDS, INDEX, PERIOD_SECONDS, Turn, sleep_until, turns

KEY = "shipment_id"
_PROBE_SECONDS = 0.1


class Watch:
    def __init__(self, api: Api, servers: list[str], table: Json) -> None:
        self._api = api
        self._servers = servers
        self._others = servers
        self._table = table["name"]
        self._key_index = next(index["name"] for index in table["indexes"] if index["columns"] == [KEY])
        self._numbers = itertools.count()
        sample = self._insist("scan", {"limit": 5000})
        if not sample.ok:
            raise SystemExit(f"Cannot read keys to look up, before any fault: {sample.reply}. Use larger machines.")
        self._keys = itertools.cycle([row[0] for row in sample.reply["rows"]])
        self._done = threading.Event()

    def run(self, turn_count: int) -> list[Fault]:
        """Returns the faults that it saw happen."""
        loops = [(_PROBE_SECONDS, self._commit), (1, self._read_timeline), (10, self._clean)]
        loops += [(_PROBE_SECONDS, partial(self._look_up, server)) for server in self._servers]
        builder = threading.Thread(target=self._build)
        for thread in builder, *(threading.Thread(target=self._repeat, args=loop) for loop in loops):
            thread.start()
        try:
            seen = [self._witness(turn) for turn in itertools.islice(turns(), turn_count)]
            self._done.wait(PERIOD_SECONDS - 3)
        finally:
            self._done.set()
            builder.join()
        return [fault for fault in seen if fault]

    def _witness(self, turn: Turn) -> Fault | None:
        self._others = self._servers
        if not (sequencer := self._insist("table", {}).reply.get("sequencer")):
            return None
        self._others = [server for server in self._servers if server != sequencer]
        sleep_until(turn.start + 0.5)
        if self._call("table", {}, sequencer, timeout=1.5).status != NO_REPLY:
            return None
        return Fault(turn.kind, turn.start, turn.start + FAULT_SECONDS[turn.kind], [sequencer])

    def _repeat(self, seconds: float, probe: Callable[[], None]) -> None:
        """An open loop: a probe that hangs does not hold back the next."""
        while not self._done.wait(seconds):
            threading.Thread(target=probe).start()

    def _commit(self) -> None:
        """Deletes a key that nobody writes, which leaves the benchmark's answers as they are."""
        part = self._call("upload", {"kind": "deletes", "columns": [KEY], "rows": [[INDEX]]})
        if part.ok:
            self._call("commit", {"request_id": f"{INDEX}-{uuid.uuid4()}", "parts": [part.reply["part"]]}, part.server)

    def _look_up(self, server: str) -> None:
        self._call("lookup", {"equals": next(self._keys)}, server, index=self._key_index)

    def _read_timeline(self) -> None:
        self._call("timeline", {"limit": 1000})

    def _clean(self) -> None:
        """Dropped builds would fill the store between two of the cluster's own rounds."""
        self._call("clean", {}, timeout=60)

    def _build(self) -> None:
        while not self._done.is_set():
            self._insist("create_index", {"name": INDEX, "columns": ["weight_grams"]}, {"tag": uuid.uuid4().hex})
            while not self._done.wait(0.3) and self._insist("status", {}).reply.get("state") == "building":
                pass
            self._drop()

    def _drop(self) -> None:
        """The name is used again and again, so a drop must say what it has seen."""
        deadline = now() + 60
        while now() < deadline and (table := self._insist("table", {})).ok:
            call = self._call("drop", {}, note={"seen": f"{table.reply['id']}:{table.reply['instant']}"})
            if not call.unknown:
                return
            sleep_until(call.start + _PROBE_SECONDS)

    def _insist(self, kind: str, request: Json, note: Json | None = None) -> Call:
        deadline = now() + 60
        while (call := self._call(kind, request, note=note)).unknown and now() < deadline:
            sleep_until(call.start + _PROBE_SECONDS)
        return call

    def _call(
        self,
        kind: str,
        request: Json,
        server: str = "",
        index: str = INDEX,
        timeout: float = 10,
        note: Json | None = None,
    ) -> Call:
        others = self._others
        server = server or others[next(self._numbers) % len(others)]
        return self._api.call(kind, self._table, server, request, {"index": index} | (note or {}), timeout)
