"""The operator's calls: builds that are throttled, aborted and dropped, new columns, compaction and cleanup."""

import itertools

from ..record import Call, Json
from ..terms import column_of, in_list
from .session import Client, Index, Session
from .tables import ADDED_TYPES, INCLUDES, INDEXES

_KEPT_INDEXES = 3
_TURNS_THAT_ADD_A_COLUMN = (1, 2, 3, 5, 16, 48)


class Builder(Client):
    def __init__(self, session: Session, name: str = "builder") -> None:
        super().__init__(session, name)
        self.indexes: list[Index] = []
        self._free_names: list[str] = []
        self._doubtful_names: set[str] = set()

    def work(self) -> None:
        while self.rest(1):
            if len(self.indexes) > _KEPT_INDEXES:
                self.drop(self.indexes[0])
            throttled = self.indexes and self.random.random() < 0.6
            limit = self.random.choice([300, 1000]) if throttled else None
            index = self.create(limit)
            if self._follow(index, limit) == "ready":
                self.call("verify", {}, index.note())
            elif self.rest(1):
                self.call("status", {}, index.note())
                self.drop(index)

    def create(self, max_rows_per_second: int | None) -> Index:
        taken = [index.columns for index in self.indexes]
        known = set(self.session.columns)
        possible = [choice for choice in INDEXES if set(map(column_of, choice[0])) <= known]
        columns, layout = self.random.choice([choice for choice in possible if choice[0] not in taken] or possible)
        may_cover = layout == "sorted" and not any(map(in_list, columns[1:]))
        wanted = self.random.choice(INCLUDES) if may_cover else []
        include = [name for name in wanted if name in self.session.columns]
        return self.define(columns, layout, include, max_rows_per_second)

    def define(self, columns: list[str], layout: str, include: list[str], max_rows_per_second: int | None) -> Index:
        build = next(self.session.builds)
        index = Index(self._free_names.pop() if self._free_names else f"index_{build}", build, columns, layout, include)
        request = {"name": index.name, "columns": columns, "layout": layout, "max_rows_per_second": max_rows_per_second}
        self._change("create_index", request | ({"include": include} if include else {}), index)
        self.indexes.append(index)
        self.session.indexes.append(index)
        return index

    def abort(self, index: Index) -> None:
        self._change("abort", {}, index)

    def drop(self, index: Index) -> None:
        """The name is used again for other columns, unless a request for it may still be on its way."""
        self.indexes.remove(index)
        self.session.indexes.remove(index)
        self._change("drop", {}, index)
        if index.name not in self._doubtful_names:
            self._free_names.append(index.name)

    def _follow(self, index: Index, limit: int | None) -> str | None:
        """Returns the state in which the build ended, or None if it is left unfinished.

        The limit only rises, so a late copy of an earlier one shows as a fall.
        """
        action = self.random.choice(["abort", "drop", "wait", "wait", "wait", "wait"]) if index.build else "wait"
        action_poll = self.random.randrange(15)
        for poll in itertools.count():
            if not self.rest(0.2):
                break
            status = self.call("status", self.random.choice([{}, {}, {"wait_ms": 500}]), index.note())
            if status.error == "not_found" or status.reply.get("state") in ("ready", "failed"):
                return status.reply.get("state")
            if poll == action_poll and action == "drop":
                break
            if poll == action_poll and action == "abort":
                self.abort(index)
            if limit and poll in range(2, 40, 3):
                self._change("limit", {"max_rows_per_second": limit + poll}, index)
            if poll == 40:
                self.lift_limit(index)
        return None

    def lift_limit(self, index: Index) -> None:
        self._change("limit", {"max_rows_per_second": None}, index)

    def _change(self, kind: str, request: Json, index: Index) -> Call:
        """Tidemark-Seen guards every limit and every other index, and makes late copies of these requests void."""
        needs_a_header = kind == "limit" or index.name != f"index_{index.build}"
        guarded = index.build % 2 or needs_a_header
        while (call := self.call(kind, request, index.note() | (self._seen() if guarded else {}))).unknown:
            if not guarded:
                self._doubtful_names.add(index.name)
        return call

    def _seen(self) -> Json:
        table = self.insist("table", {}).reply
        return {"seen": f"{table['id']}:{table['instant']}"}


def add_column(client: Client, note: Json | None = None) -> None:
    """Adds the next column, if one is left. Writers and builders use it from then on, through any server."""
    session = client.session
    if name := next((name for name in ADDED_TYPES if name not in session.columns), None):
        if client.insist("add_column", {"name": name, "type": ADDED_TYPES[name]}, note).ok:
            session.columns = [*session.columns, name]


class Janitor(Client):
    def work(self) -> None:
        for turn in itertools.count(1):
            if not self.rest(3):
                return
            if turn in _TURNS_THAT_ADD_A_COLUMN:
                add_column(self)
            self.call(self.random.choice(["compact", "clean"]), {"purge": self.random.random() < 0.3})
