"""The clients of a followed table: a stock Iceberg or Delta writer of its source, a builder and readers."""

import json
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ..record import Call, Json, Row, now
from .session import Client, Run, Session
from .tables import ALL_COLUMNS, Table

CATALOG = "lake"
SOURCE_COLUMNS = ["id", "postcode", "stamp"]
_CHECK_HISTORY = Path(__file__).parents[3] / "bin/check-history"
_IDS = [f"k{number}" for number in range(300)]
_POSTCODES = [None, "E1", "N1", "W2", "SE9"]


def catalog_properties(folder: Path) -> dict[str, str]:
    """In WAL mode, a node that is frozen while it reads does not hold up the writer."""
    uri = f"jdbc:sqlite:{folder}/catalog.db?journal_mode=WAL&busy_timeout=60000"
    return {"type": "jdbc", "uri": uri, "warehouse": str(folder)}


@dataclass(frozen=True)
class _Stored:
    row: Row
    file: str
    position: int


class Follower:
    """Each change of the source is recorded with the rows that it leaves, so the judge needs no model of its format."""

    def __init__(self, run: Run, folder: Path, delta: bool = False) -> None:
        self._delta = folder.absolute().as_uri() if delta else None
        name = f"followed{'_delta' if delta else ''}{run.seed}"
        self._session = Session(run, Table(name, [], len(_IDS), 3600, 3600, 0))
        self._writer = Client(self._session, "source")
        properties = catalog_properties(folder)
        writer = ["delta-source", str(folder)] if delta else ["iceberg-source", properties["uri"], str(folder)]
        command = [str(_CHECK_HISTORY), *writer, *SOURCE_COLUMNS]
        self._source = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._ancestry: list[tuple[int, dict[str, _Stored]]] = []
        self._snapshots: list[int] = []
        self._versions = 0
        self._covering: set[str] = set()
        self._indexes: dict[str, str] = {}

    def create(self) -> None:
        self._upsert(_IDS)
        source = {"delta": self._delta} if self._delta else {"catalog": CATALOG, "source": "db.source"}
        created = self._writer.insist("follow", {"table": self._session.table.name, **source})
        if not created.ok and created.error != "exists":
            raise SystemExit(f"Cannot follow the source: {created.reply}")

    def clients(self) -> Iterator[Callable[[], None]]:
        yield self._write
        yield self._build
        for number, server in enumerate(self._session.run.servers):
            yield partial(self._read, Client(self._session, f"r{number}"), server)

    def audit(self) -> None:
        client = Client(self._session, "audit")
        for server in client.run.servers:
            client.insist("scan", {}, {"final": True}, server)

    def close(self) -> None:
        self._source.communicate()

    def _write(self) -> None:
        random = self._writer.random
        while self._writer.rest(0.3 / self._writer.run.rate):
            live, choice = self._ancestry[-1][1], random.random()
            if choice < 0.6:
                self._upsert(random.sample(_IDS, 10))
            elif choice < 0.8 and len(live) > 10:
                gone = random.sample(sorted(live), 3)
                positions = sorted([live[key].file, live[key].position] for key in gone)
                kept = {key: stored for key, stored in live.items() if key not in gone}
                self._commit({"operation": "delete", "positions": positions, "keys": gone}, kept)
            elif choice < 0.88:
                self._commit({"operation": "rewrite", "write": [stored.row for stored in live.values()]}, {})
            elif choice < 0.94 and len(self._ancestry) > 2:
                del self._ancestry[-random.randint(1, 2) :]
                snapshot, rows = self._ancestry.pop()
                self._commit({"operation": "restore" if self._delta else "rollback", "to": snapshot}, rows)
            else:
                self._ancestry.clear()
                self._commit({"operation": "expire"}, live)

    def _upsert(self, keys: list[str]) -> None:
        self._versions += 1
        rows = [(key, self._writer.random.choice(_POSTCODES), f"v{self._versions}") for key in keys]
        self._commit({"operation": "upsert", "write": rows}, self._ancestry[-1][1] if self._ancestry else {})

    def _commit(self, change: Json, kept: dict[str, _Stored]) -> None:
        assert self._source.stdin and self._source.stdout
        start = now()
        print(json.dumps(change), file=self._source.stdin, flush=True)
        reply = json.loads(self._source.stdout.readline())
        end = now()
        live = kept | {row[0]: _Stored(row, reply["file"], place) for place, row in enumerate(change.get("write", []))}
        self._ancestry.append((reply["snapshot_id"], live))
        self._snapshots.append(reply["snapshot_id"])
        rows = [[dict(zip(SOURCE_COLUMNS, stored.row)).get(name) for name in ALL_COLUMNS] for stored in live.values()]
        request = {"operation": change["operation"], "rows": rows}
        for snapshot in [*reply.pop("on_the_way", []), reply["snapshot_id"]]:
            made = reply | {"snapshot_id": snapshot}
            call = Call("source", self._session.table.name, "", start, end, request, 200, made)
            self._writer.run.api.recorder.add(call)

    def _build(self) -> None:
        """A new index replaces the last one on its column, so that builds go on beside the source's cleanup."""
        client = Client(self._session, "builder")
        while client.rest(1):
            column, layout = client.random.choice([("id", "hash"), ("postcode", "sorted")])
            note = {"index": f"{column}{next(self._session.builds)}"}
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

    def _read(self, client: Client, server: str) -> None:
        while client.rest(0.2 / client.run.rate):
            request: Json = {}
            if client.random.random() < 0.3:
                request["snapshot_id"] = client.random.choice(self._snapshots[-8:])
            elif client.random.random() < 0.3:
                request["max_lag_ms"] = client.random.choice([200, 2000])
            column = client.random.choice(["id", "id", "postcode", "postcode", None])
            if column in self._indexes:
                request["in"] = client.random.sample(_IDS, 20) if column == "id" else ["E1"]
                index = self._indexes[column]
                note = {"index": index, "column": column, "covered": index in self._covering}
                found = client.call("lookup", request, note, server)
                if found.ok and "rows" in found.reply and client.random.random() < 0.3 and not self._delta:
                    # Any server plans the same lookup as an Iceberg scan of the snapshot that was read.
                    condition = {"type": "in", "term": column, "values": request["in"]}
                    plan = {"filter": condition, "snapshot-id": found.reply["snapshot_id"]}
                    client.call("plan", plan, {"rows": len(found.reply["rows"])})
            else:
                client.call("scan", request, {}, server)
