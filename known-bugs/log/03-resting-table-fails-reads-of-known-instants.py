"""A server has ten tables, so some of them rest. One of those is read again and again with a lag, and then the store is away for the whole
cluster. Such reads must go on from the caches, but after 1.25 s every one fails.
--control: the table that is read has not gone to rest."""

# Fixed.

from outages import Store, read_during_outage
from rig import CONTROL, run
from rig.nodes import wait_for

TABLES = [f"t{number}" for number in range(10)]


def case(site):
    store = Store(site)
    server, _ = (site.node(role=role, s3=store.variables) for role in ("server", "worker"))
    for table in TABLES:
        server.create(table, {"id": "long"})
        server.write(table, {"id": [1, 2]})
        server.index(table, "id", "id")
    wait_for("three tables to rest", lambda: len(store.rested) >= 3)
    table = next(name for name in TABLES if bool(server.call("GET", f"/v1/tables/{name}").get("sequencer")) == CONTROL)
    return read_during_outage(store, server, table)


run(case)
