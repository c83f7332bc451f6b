"""Makes, fills, reads and drops a table of one name again and again, to catch a server that remembers the old one."""

import itertools

from ..record import Json
from .operator import add_column
from .session import Client, Run, Session
from .tables import Table, name_prefix
from .writer import Writer


def recycle(run: Run) -> None:
    names = (f"{name_prefix(run.seed)}_again_{number}" for number in itertools.count())
    name = next(names)
    last_owners: dict[str, Client] = {}
    for life in itertools.count():
        # With over 50 ids, it begins with a large import that repeats keys.
        ids = 20 if life % 3 else 60
        table = Table(f"{name}#{life}", ["id"], ids, retain_seconds=60, request_seconds=86400, most_rows_per_part=1)
        reused = name in last_owners
        owner = last_owners[name] = Client(Session(run, table), "owner")
        tag = {"tag": f"{life:032x}"} if reused else {}
        certain = _is_certain(owner, "create_table", table.definition(), tag)
        writer = Writer(owner.session, f"life{life}", owner.random.choice(run.servers))
        writer.preload()
        add_column(owner, tag)
        writer.write()
        shown = [owner.call("scan", {}, server=server) for server in run.servers]
        goes_on = owner.rest(2)
        if reused:
            _drop_as_seen(owner)
        else:
            certain &= _is_certain(owner, "drop_table", {}, {})
        # Only some are asked, so that the others learn of the drop from nobody but the system.
        if (last := owner.random.choice(shown)).ok:
            owner.call("scan", {"at": last.reply["instant"]}, server=last.server)
        owner.call("table", {})
        if not goes_on:
            break
        if not certain:
            name = next(names)
    # By now a late copy of a creation has had its chance.
    for owner in last_owners.values():
        owner.insist("table", {})


def _drop_as_seen(owner: Client) -> None:
    """A drop of a reused name must say which table it means, so its late copies are void."""
    while (table := owner.insist("table", {})).ok:
        if not owner.call("drop_table", {}, {"seen": f"{table.reply['id']}:{table.reply['instant']}"}).unknown:
            return


def _is_certain(owner: Client, kind: str, request: Json, note: Json) -> bool:
    """Makes the change, and returns whether no copy of the request can still be on its way."""
    if not owner.call(kind, request, note).unknown:
        return True
    owner.insist(kind, request, note)
    return False
