"""Reads through the connectors and stock clients. Each is recorded as one `query`, whatever requests it made."""

import os
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from ..record import NO_REPLY, Call, Json, now
from .follower import CATALOG, SOURCE_COLUMNS, Follower, catalog_properties, short_name
from .pipe import Pipe
from .session import Client, Run, Session
from .tables import ALL_COLUMNS

_ICEBERG_TERMS = {"id", "postcode", "depot", "due"}


class Engines:
    def __init__(self, run: Run, folder: Path) -> None:
        with open(folder / "spark.log", "w") as log:
            self._spark = Pipe("spark", ",".join(run.servers), log=log)
        self._planner = Pipe("planner", ",".join(run.servers))
        self._python = {name: Pipe("python-engines", *run.servers) for name in ("pyiceberg", "python", "pyarrow")}

    def connect(self, iceberg: Follower) -> None:
        catalog = catalog_properties(iceberg.folder) | {"cache-enabled": "false"}
        settings = {"spark.sql.defaultCatalog": "spark_catalog", "spark.tidemark.token": os.environ["TIDEMARK_TOKEN"]}
        settings |= {f"spark.sql.catalog.{CATALOG}.{name}": value for name, value in catalog.items()}
        for name, value in (settings | {"spark.tidemark.timeout": "3s"}).items():
            if error := self._spark.ask(f"SET `{name}`=`{value}`").get("error"):
                raise SystemExit(f"Cannot set up Spark: {error}")

    def clients(self, subject: Session | Follower) -> Iterator[Callable[[], None]]:
        def work(client: Client, read: Callable[[Client], bool]) -> None:
            while client.rest((1.5 if isinstance(subject, Session) else 0.4) / client.run.rate):
                read(client)

        return (partial(work, client, read) for client, read in self._readers(subject))

    def audit(self, subject: Session | Follower) -> None:
        """An engine that only ever fails or scans would break no other rule."""
        for client, read in self._readers(subject):
            while not read(client):
                client.check_deadline()
                time.sleep(0.2)

    def close(self) -> None:
        for pipe in self._spark, self._planner, *self._python.values():
            pipe.close()

    def _readers(self, subject: Session | Follower) -> list[tuple[Client, Callable[[Client], bool]]]:
        """Each read returns whether Tidemark served it."""
        if isinstance(subject, Session):
            return [(Client(subject, name), self._read_own) for name in ("pyiceberg", "python")]
        reads = {"spark": self._select, "planner": self._plan}
        return [(Client(subject.session, name), partial(read, subject)) for name, read in reads.items()]

    def _read_own(self, client: Client) -> bool:
        session, random = client.session, client.random
        oldest, latest = session.oldest_instant, session.latest_instant
        request: Json = {"columns": session.columns}
        if client.name == "python" or random.random() < 0.5:
            request["at"] = random.choice([latest, session.instant_between(min(oldest, latest), latest, random)])
        if client.name == "pyiceberg":
            terms = [random.choice(sorted(_ICEBERG_TERMS.intersection(session.columns)))]
            # It reads a null list of structs as an empty one, from any table.
            request |= {"column": terms[0], "columns": [name for name in session.columns if name != "parcels"]}
        elif indexes := list(session.indexes):
            index = random.choice(indexes)
            terms, request["index"] = index.columns, index.name
        else:
            return False
        request["in"] = [client.table.probe(terms, random) for _ in range(random.choice([1, 5]))]
        start = now()
        reply = self._python[client.name].ask(request | {"engine": client.name, "table": client.table.name})
        return _record(client, start, request, reply, {"terms": terms}).ok

    def _select(self, follower: Follower, client: Client) -> bool:
        column, request = follower.question(client.random)
        table = f"delta.`{follower.folder.absolute()}`" if follower.delta else f"{CATALOG}.db.source"
        if client.random.random() < 0.5:
            request["snapshot_id"] = client.random.choice(follower.snapshots[-3:])["snapshot_id"]
            table += f" VERSION AS OF {request['snapshot_id']}"
        values = ", ".join(f"'{value}'" for value in request["in"])
        wanted = client.random.choice([values, f"SELECT * FROM VALUES {values}"])
        sql = f"SELECT {', '.join(SOURCE_COLUMNS)} FROM {table} WHERE {column} IN ({wanted})"
        start = now()
        result = self._spark.ask(sql)
        if "error" in result:
            return _record(client, start, request, {"failure": result["error"][:600]}, {"column": column}).ok
        reply = {"rows": [dict(zip(SOURCE_COLUMNS, row)) for row in result["rows"]]}
        indexed = ": index " in str(self._spark.ask("EXPLAIN " + sql))
        _record(client, start, request, reply, {"column": column, "indexed": indexed})
        return indexed

    def _plan(self, follower: Follower, client: Client) -> bool:
        column, request = follower.question(client.random)
        snapshot = client.random.choice(follower.snapshots[-3:])
        request |= {"snapshot_id": snapshot["snapshot_id"], "wants_rows": client.random.random() < 0.5}
        start = now()
        reply = self._planner.ask(request | snapshot | {"column": column, "delta": follower.delta})
        if "parquet" in reply:
            reply |= self._python["pyarrow"].ask({"engine": "pyarrow", "parquet": reply.pop("parquet")})
        if "rows" in reply:
            reply["places"] = [[short_name(file), position] for *_, file, position in reply["rows"]]
            reply["rows"] = [dict(zip(SOURCE_COLUMNS, row)) for row in reply["rows"]]
        if "files" in reply:
            reply["files"] = {short_name(file["location"]): file["positions"] for file in reply["files"]}
        indexed = "reason" not in reply
        return _record(client, start, request, reply, {"column": column, "indexed": indexed}).ok and indexed


def _record(client: Client, start: float, request: Json, reply: Json, note: Json) -> Call:
    if "rows" in reply:
        reply["rows"] = [[row.get(name) for name in ALL_COLUMNS] for row in reply["rows"]]
    status = NO_REPLY if "failure" in reply else 200
    call = Call("query", client.table.name, client.name, start, now(), request, status, reply, note)
    return client.run.api.recorder.add(call)
