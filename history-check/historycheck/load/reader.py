"""Scans and lookups through one server, at the latest instant and at old ones."""

import itertools

from ..record import Json
from .api import JSON_LINES
from .session import Client, Index, Session

_PLANNED = (["id"], ["postcode"], ["recipient.postcode"])
_LAGS: list[Json] = [{}, {}, {"max_lag_ms": 200}, {"max_lag_ms": 2000}]


class Reader(Client):
    def __init__(self, session: Session, name: str, server: str) -> None:
        super().__init__(session, name)
        self._server = server
        self._chains = itertools.count()
        self._times: list[str] = []

    def work(self) -> None:
        while self.rest(0.15 / self.run.rate):
            indexes = list(self.session.indexes)
            draw = self.random.random()
            if draw < 0.03:
                self._read_timeline()
            elif draw < 0.2 or not indexes:
                self.call("table", {}, server=self._server)
            elif draw < 0.28:
                self._read("scan", self._instant() or self.random.choice(_LAGS), {})
            elif draw < 0.38 and (on_text := [index for index in indexes if index.columns in _PLANNED]):
                self._plan(self.random.choice(on_text))
            else:
                index = self.random.choice(indexes)
                condition = self.table.condition(index.columns, index.layout, self.random)
                self._read("lookup", condition | self._instant() | self._manner(index), index.note())

    def _read_timeline(self) -> None:
        """Keeps the times that a later event has passed, because the instants that they mean can no longer change."""
        events = self.call("timeline", {"limit": 60}, server=self._server).reply.get("events", [])
        self._times = [event["time"] for event in events if event["time"] != events[-1]["time"]]

    def _plan(self, index: Index) -> None:
        """Has any server plan a lookup again, as an Iceberg scan of the same instant."""
        value = self.table.value(index.columns[0], self.random)
        found = self.call("lookup", {"equals": value} | self._instant(), index.note(), self._server)
        if found.ok and "rows" in found.reply:
            request = {"filter": {"type": "eq", "term": index.columns[0], "value": value}}
            self.call("plan", request, {"at": found.reply["instant"], "rows": len(found.reply["rows"])})

    def _manner(self, index: Index) -> Json:
        manner: Json = {"order": "index"} if index.layout == "sorted" and self.random.random() < 0.3 else {}
        if manner and self.random.random() < 0.5:
            manner["descending"] = True
        if index.include and self.random.random() < 0.7:
            manner["columns"] = sorted({*index.columns, *index.include, *self.table.key} & set(self.session.columns))
        return manner

    def _instant(self) -> Json:
        oldest, latest = self.session.oldest_instant, self.session.latest_instant
        draw = self.random.random()
        if draw < 0.5:
            return {}
        if draw < 0.6:
            return {"at": latest}
        if draw < 0.7:
            low, high = min(max(1, oldest - 5), latest), min(oldest + 5, latest)
            return {"at": self.session.instant_between(low, high, self.random)}
        if draw < 0.78 and self._times:
            return {"at_time": self.random.choice(self._times)}
        return {"at": self.session.instant_between(min(oldest, latest), latest, self.random)}

    def _read(self, kind: str, request: Json, note: Json) -> None:
        draw = self.random.random()
        if draw < 0.1:
            self._pages(kind, request | {"limit": 1000 if kind == "scan" else self.random.choice([2, 20, 300])}, note)
        elif draw < 0.2 and kind == "lookup":
            bare = {name: value for name, value in request.items() if name != "columns"}
            self.call(kind, bare | {self.random.choice(["count", "addresses"]): True}, note, self._server)
        elif draw < 0.3 and kind == "lookup":
            self._read_twice(request, note)
        else:
            # JSON Lines has no closing bracket, so only the connection can show that such a reply broke off.
            self.call(kind, request, note | {"accept": JSON_LINES} if draw > 0.85 else note, self._server)

    def _read_twice(self, request: Json, note: Json) -> None:
        """The second asks any server for the same instant, and for neither the key nor the indexed column."""
        if (first := self.call("lookup", request, note, self._server)).ok:
            condition = {name: value for name, value in request.items() if name != "at_time"}
            condition |= self.random.choice([{}, {"limit": self.random.choice([1, 7])}])
            self.call("lookup", condition | {"at": first.reply["instant"], "columns": ["stamp"]}, note)

    def _pages(self, kind: str, request: Json, note: Json) -> None:
        """Later pages come from any server."""
        note = note | {"chain": f"{self.name}-{next(self._chains)}"}
        page = self.call(kind, request, note, self._server)
        for _ in range(12):
            if not page.reply.get("next"):
                return
            page = self.call(kind, request | {"after": page.reply["next"]}, note)
