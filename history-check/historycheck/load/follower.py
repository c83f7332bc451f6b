"""The clients of a followed table: a stock Iceberg or Delta writer of its source, a builder and readers."""

import time
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from ..record import Call, Json, Row, now
from .pipe import Pipe
from .session import Client, Run, Session
from .tables import ALL_COLUMNS, Table

CATALOG = "lake"
SOURCE_COLUMNS = ["id", "postcode", "stamp"]
_IDS = [f"k{number}" for number in range(300)]
_POSTCODES = [None, "E1", "N1", "W2", "SE9"]
_LAYOUTS = {"id": "hash", "postcode": "sorted", "lower(postcode)": "sorted"}
_SORTED_CONDITIONS: list[Json] = [{"is_null": True}, {"prefix": "S"}, {"from": "N1", "to": "W2"}]
_LAGS: list[Json] = [{}] * 5 + [{"max_lag_ms": 200}, {"max_lag_ms": 2000}]


def catalog_properties(folder: Path) -> dict[str, str]:
    """In WAL mode, a node that is frozen while it reads does not hold up the writer."""
    uri = f"jdbc:sqlite:{folder}/catalog.db?journal_mode=WAL&busy_timeout=60000"
    return {"type": "jdbc", "uri": uri, "warehouse": str(folder)}


def short_name(file: str) -> str:
    return "/".join(file.split("/")[-2:])


@dataclass(frozen=True)
class _Stored:
    row: Row
    file: str
    position: int


class Follower:
    """Each change of the source is recorded with the rows that it leaves, so the judge needs no model of its format."""

    def __init__(self, run: Run, folder: Path, delta: bool = False) -> None:
        self.folder = folder
        self.delta = delta
        name = f"followed{'_delta' if delta else ''}{run.seed}"
        self.session = Session(run, Table(name, [], len(_IDS), 3600, 3600, 0))
        self._writer = Client(self.session, "source")
        properties = catalog_properties(folder)
        writer = ["delta-source", str(folder)] if delta else ["iceberg-source", properties["uri"], str(folder)]
        self._source = Pipe(*writer, *SOURCE_COLUMNS)
        self._ancestry: list[tuple[int, dict[str, _Stored]]] = []
        self.snapshots: list[Json] = []
        self._versions = 0
        self._upserts_in_a_row = 0
        self._has_vectors = False
        self._shown: list[tuple[int, int]] = []
        self._covering: set[str] = set()
        self._indexes: dict[str, str] = {}

    def create(self) -> None:
        self._upsert(_IDS)
        uri = self.folder.absolute().as_uri()
        source = {"delta": uri} if self.delta else {"catalog": CATALOG, "source": "db.source"}
        request = {"table": self.session.table.name, **source}
        # A node of the last release refuses a Delta table.
        while (created := self._writer.insist("follow", request)).error in ("refused", "invalid"):
            time.sleep(0.5)
        if not created.ok and created.error != "exists":
            raise SystemExit(f"Cannot follow the source: {created.reply}")

    def clients(self) -> Iterator[Callable[[], None]]:
        yield self._write
        yield self._build
        for number, server in enumerate(self.session.run.servers):
            yield partial(self._read, Client(self.session, f"r{number}"), server)

    def audit(self) -> None:
        client = Client(self.session, "audit")
        for server in client.run.servers:
            client.insist("scan", {}, {"final": True}, server)
        for instant, snapshot in client.random.sample(self._shown, min(30, len(self._shown))) + self._shown[-5:]:
            client.insist("scan", {"at": instant}, {"shown": snapshot})
        if "id" not in self._indexes:
            self._replace_index(client, "id", "hash")
        for index in self._indexes.values():
            client.insist("verify", {}, {"index": index, "quiet": True})

    def question(self, random: Random) -> tuple[str, Json]:
        column = random.choice(["id", "postcode"])
        return column, {"in": random.sample(_IDS, 20) if column == "id" else ["E1"]}

    def close(self) -> None:
        self._source.close()

    def _write(self) -> None:
        random = self._writer.random
        while self._writer.rest(0.3 / self._writer.run.rate):
            live, choice = self._ancestry[-1][1], random.random()
            if choice < 0.6:
                self._upsert(random.sample(_IDS, 10))
            elif choice < 0.78 and len(live) > 10:
                self._delete(random.sample(sorted(live), 3))
            elif choice < 0.84 and not self.delta:
                self._compact()
            elif choice < 0.88:
                self._commit({"operation": "rewrite", "write": [stored.row for stored in live.values()]}, {})
            elif choice < 0.94 and len(self._ancestry) > 2:
                del self._ancestry[-random.randint(1, 2) :]
                snapshot, rows = self._ancestry.pop()
                self._commit({"operation": "restore" if self.delta else "rollback", "to": snapshot}, rows)
            else:
                self._ancestry.clear()
                self._commit({"operation": "expire"}, live)

    def _upsert(self, keys: list[str]) -> None:
        self._versions += 1
        rows = [(key, self._writer.random.choice(_POSTCODES), f"v{self._versions}") for key in keys]
        self._commit({"operation": "upsert", "write": rows}, self._ancestry[-1][1] if self._ancestry else {})

    def _delete(self, gone: list[str]) -> None:
        """At some point an Iceberg source goes on to version 3, and so from position deletes to deletion vectors."""
        live = self._ancestry[-1][1]
        kept = {key: stored for key, stored in live.items() if key not in gone}
        self._has_vectors |= not self.delta and self._writer.random.random() < 0.07
        if self._has_vectors:
            files = {live[key].file for key in gone}
            left = {file: [stored.position for stored in kept.values() if stored.file == file] for file in files}
            self._commit({"operation": "mask", "left": left}, kept)
        else:
            positions = sorted([live[key].file, live[key].position] for key in gone)
            self._commit({"operation": "delete", "positions": positions, "keys": gone}, kept)

    def _compact(self) -> None:
        """It read its files some upserts ago, so their equality deletes must apply to what it writes."""
        random, live = self._writer.random, self._ancestry[-1][1]
        snapshot, read = self._ancestry[-1 - random.randint(0, min(self._upserts_in_a_row, len(self._ancestry) - 1))]
        files = sorted({stored.file for stored in read.values()})
        files = random.sample(files, random.randint(1, len(files)))
        rows = [stored.row for stored in read.values() if stored.file in files]
        replaced = {key for key, stored in read.items() if live[key] != stored}
        self._commit({"operation": "compact", "read": snapshot, "files": files, "write": rows}, live, replaced)

    def _commit(self, change: Json, kept: dict[str, _Stored], dead_on_arrival: Container[str] = ()) -> None:
        start = now()
        reply = self._source.ask(change)
        end = now()
        self._upserts_in_a_row = self._upserts_in_a_row + 1 if change["operation"] == "upsert" else 0
        file = reply.pop("file", "")
        written = (_Stored(row, file, place) for place, row in enumerate(change.get("write", [])))
        live = kept | {stored.row[0]: stored for stored in written if stored.row[0] not in dead_on_arrival}
        live |= {key: _Stored(live[key].row, *place) for key, place in reply.pop("places", {}).items()}
        versions = [*reply.pop("on_the_way", []), reply["snapshot_id"]]
        self._ancestry.append((reply["snapshot_id"], live))
        self.snapshots.append(reply)
        rows = [[dict(zip(SOURCE_COLUMNS, stored.row)).get(name) for name in ALL_COLUMNS] for stored in live.values()]
        places = [[short_name(stored.file), stored.position] for stored in live.values()]
        request = {"operation": change["operation"], "rows": rows, "places": places}
        for snapshot in versions:
            made = {"snapshot_id": snapshot}
            call = Call("source", self.session.table.name, "", start, end, request, 200, made)
            self._writer.run.api.recorder.add(call)

    def _build(self) -> None:
        """A new index replaces the last one on its column, so that builds go on beside the source's cleanup."""
        client = Client(self.session, "builder")
        while client.rest(1):
            self._replace_index(client, *client.random.choice(list(_LAYOUTS.items())))

    def _replace_index(self, client: Client, column: str, layout: str) -> None:
        note = {"index": f"index_{next(self.session.builds)}"}
        # With every column included, the index alone answers each lookup.
        manners: list[Json] = [{"layout": layout}, {"include": list(SOURCE_COLUMNS)}]
        manner = client.random.choice(manners)
        client.insist("create_index", {"name": note["index"], "columns": [column], **manner}, note)
        while client.insist("status", {"wait_ms": 1000}, note).reply.get("state") == "building":
            pass
        if "include" in manner:
            self._covering.add(note["index"])
        old, self._indexes[column] = self._indexes.get(column), note["index"]
        if old:
            client.insist("drop", {}, {"index": old})
        if client.random.random() < 0.3:
            client.call("verify", {}, note)

    def _read(self, client: Client, server: str) -> None:
        random = client.random
        while client.rest(0.2 / client.run.rate):
            draw = random.random()
            if draw < 0.25:
                self._ask(client, server, {"snapshot_id": random.choice(self.snapshots[-8:])["snapshot_id"]}, {})
            elif draw < 0.4 and self._shown:
                instant, snapshot = random.choice(self._shown[-random.choice([3, 30]) :])
                self._ask(client, server, {"at": instant}, {"shown": snapshot})
            elif (read := self._ask(client, server, dict(random.choice(_LAGS)), {})).ok:
                instant, snapshot = read.reply["instant"], read.reply["snapshot_id"]
                self._shown.append((instant, snapshot))
                if random.random() < 0.4:
                    # The log may still lack that instant.
                    self._ask(client, random.choice(client.run.servers), {"at": instant}, {"shown": snapshot})

    def _ask(self, client: Client, server: str, request: Json, note: Json) -> Call:
        column = client.random.choice(["id", "postcode", *_LAYOUTS, None])
        if column not in self._indexes:
            return client.call("scan", request, note, server)
        by_postcode: Json = client.random.choice([{"in": ["E1"]}] * 3 + _SORTED_CONDITIONS)
        request |= {"in": client.random.sample(_IDS, 20)} if column == "id" else by_postcode
        request |= {"count": True} if client.random.random() < 0.15 else {}
        index = self._indexes[column]
        note |= {"index": index, "column": column, "covered": index in self._covering}
        found = client.call("lookup", request, note, server)
        can_plan = "rows" in found.reply and "in" in request and column in SOURCE_COLUMNS and not self.delta
        if can_plan and client.random.random() < 0.5:
            # Any server plans the same lookup as an Iceberg scan of the snapshot that was read.
            condition = {"type": "in", "term": column, "values": request["in"]}
            plan = {"filter": condition, "snapshot-id": found.reply["snapshot_id"]}
            client.call("plan", plan, {"rows": len(found.reply["rows"])})
        return found
