"""The tables, their rows, and the questions asked of them."""

from dataclasses import dataclass
from datetime import date, timedelta
from functools import partial
from random import Random
from typing import Any

from ..record import Json, Row
from ..terms import column_of

# No two rows have the same stamp, so a row that is lost, doubled or stale cannot pass for another.
TYPES = {"id": "string", "seq": "long", "postcode": "string", "depot": "long", "stamp": "string"}
COLUMNS = list(TYPES)
# These are added in this order while the load runs. A row has null in those that its writer did not know.
ADDED_TYPES = {
    "weight": "double",
    "recipient": "struct<postcode:string>",
    "parcels": "list<struct<barcode:string>>",
    "due": "date",
    "fragile": "boolean",
    "floor": "int",
}
ALL_COLUMNS = COLUMNS + list(ADDED_TYPES)

INDEXES = [
    (["postcode"], "sorted"),
    (["postcode"], "hash"),
    (["depot"], "sorted"),
    (["id"], "hash"),
    (["id"], "sorted"),
    (["id", "seq"], "hash"),
    (["depot", "seq"], "sorted"),
    (["weight"], "sorted"),
    (["weight"], "hash"),
    (["due"], "sorted"),
    (["fragile", "depot"], "sorted"),
    (["floor"], "hash"),
    (["id", "seq"], "sorted"),
    (["lower(postcode)"], "hash"),
    (["recipient.postcode"], "hash"),
    (["upper(no_spaces(recipient.postcode))"], "sorted"),
    (["parcels[].barcode"], "sorted"),
    (["lower(parcels[].barcode)"], "hash"),
    (["depot", "weight"], "sorted"),
    (["depot", "parcels[].barcode"], "sorted"),
]
# What a sorted index includes, if its columns exist by then. The stamp is in each, so that rows can be told apart.
# None covers all of a table's columns, so the judge can tell from a request whether it is covered.
INCLUDES = [[], [], ["stamp"], ["stamp", "seq"], ["weight", "stamp", "due"]]

_AREAS = ["E", "EC", "N", "SW", "Å"]
# A writer sorts a small part's entries only if one of its keys is long, and otherwise leaves that to their readers.
_LONG_POSTCODE = "SW" + "9" * 130


@dataclass(frozen=True)
class Table:
    name: str
    key: list[str]
    ids: int
    retain_seconds: int
    request_seconds: int
    most_rows_per_part: int
    latest_by: str | None = None

    @property
    def forgets_requests(self) -> bool:
        return self.request_seconds < 3600

    def definition(self) -> Json:
        return {
            "name": public_name(self.name),
            "columns": [{"name": name, "type": kind} for name, kind in TYPES.items()],
            "key": self.key,
            "retain_seconds": self.retain_seconds,
            "request_seconds": self.request_seconds,
        } | ({"latest_by": self.latest_by} if self.latest_by else {})

    def value(self, column: str, random: Random) -> Any:
        """Skewed, so that some keys are overwritten all the time and some postcodes have many rows."""
        match column:
            case "id":
                return f"S{int(self.ids * random.random() ** 3)}"
            case "seq":
                return random.randrange(4)
            case "postcode" if random.random() < 0.01:
                return _LONG_POSTCODE + str(random.randrange(3))
            case "postcode":
                return f"{random.choice(_AREAS)}{int(40 * random.random() ** 2)}"
            case "recipient":
                return None if random.random() < 0.1 else {"postcode": _code(random, null_share=0.1)}
            case "parcels":
                return [{"barcode": _code(random, null_share=0.05)} for _ in range(random.randrange(4))]
            case _ if column not in ALL_COLUMNS:
                return _code(random, null_share=0)
            case "weight":
                return random.choice([-1, 1]) * (random.randrange(20) / 8)  # also -0.0, which equals 0.0
            case "due":
                return (date(1970, 1, 1) + timedelta(random.randrange(-20, 20))).isoformat()
            case "fragile":
                return random.random() < 0.3
            case _:
                return random.randrange(-30, 30)

    def row(self, stamp: str, columns: list[str], random: Random) -> Row:
        identity, seq, postcode, depot = (self.value(column, random) for column in COLUMNS[:-1])
        added = (self.value(column, random) if column in columns else None for column in ADDED_TYPES)
        return identity, seq, None if random.random() < 0.02 else postcode, depot, stamp, *added

    def probe(self, columns: list[str], random: Random) -> Any:
        values = [self.value(column, random) for column in columns]
        return values if len(values) > 1 else values[0]

    def condition(self, columns: list[str], layout: str, random: Random) -> Json:
        probe = partial(self.probe, columns, random)
        value = probe()
        choices: list[Json] = [{"equals": value}, {"in": [probe() for _ in range(random.choice([2, 10, 40]))]}]
        if layout == "sorted":
            low, high = sorted([value, probe()])
            choices.append(random.choice([{"from": low, "to": high}] * 4 + [{"from": high}, {"to": low}]))
            if isinstance(value, list) or (TYPES | ADDED_TYPES).get(columns[0], "string") == "string":
                choices.append({"prefix": value[:-1]})
            if isinstance(value, list):
                choices += [{"equals": value[:-1]}, {"in": [value[:-1], probe(), probe()[:-1]]}]
            if len(columns) == 1 and column_of(columns[0]) in ("postcode", *ADDED_TYPES):
                choices.append({"is_null": True})
        return random.choice(choices)


def _code(random: Random, null_share: float) -> str | None:
    """As people type it."""
    code = f"{random.choice(_AREAS)}{random.choice(['', ' '])}{int(20 * random.random() ** 2)}"
    return None if random.random() < null_share else random.choice([code, code.lower()])


def public_name(name: str) -> str:
    """In the record, what follows "#" tells apart the tables that have had one name."""
    return name.partition("#")[0]


def name_prefix(seed: int) -> str:
    return f"history_{seed}"


def tables(seed: int) -> list[Table]:
    """Only the table with no key forgets requests: there a commit that stays unknown supersedes nothing."""
    prefix = name_prefix(seed)
    return [
        Table(f"{prefix}_shipments", ["id"], 3000, retain_seconds=8, request_seconds=86400, most_rows_per_part=30),
        Table(f"{prefix}_events", ["id", "seq"], 600, retain_seconds=90, request_seconds=86400, most_rows_per_part=10),
        Table(f"{prefix}_scans", [], 1000, retain_seconds=5, request_seconds=12, most_rows_per_part=2),
    ]


def bulk_table(seed: int, rows: int) -> Table:
    name = f"{name_prefix(seed)}_bulk"
    return Table(name, ["id"], rows, retain_seconds=30, request_seconds=86400, most_rows_per_part=300)
