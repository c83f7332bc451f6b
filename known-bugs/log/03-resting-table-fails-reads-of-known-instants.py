"""A server has ten tables, so some of them rest.

One of those is read again and again with `at`, and then the store is away for the whole cluster. Such reads must go on from the
caches, but after 1.25 s every one fails.
--control: the table that is read has not gone to rest.
"""

from kit import Cluster, read_during_outage
from rig import CONTROL, run
from rig.nodes import wait_for


def case(site):
    def note_rests(method, path, send):
        if method == "PUT" and "/boundaries/" in path:
            rested.append(path.split("/")[-3])
        return send()

    cluster, rested, names = Cluster(site), [], {}
    server, _ = cluster.several(["server", "worker"])
    server.link.rule = note_rests
    for table in (f"t{number}" for number in range(10)):
        server.create(table, {"id": "long"})
        server.write(table, {"id": [1, 2]})
        server.index(table, "id", "id")
        names[server.call("GET", f"/v1/tables/{table}")["id"]] = table
    wait_for("three tables to rest", lambda: len(set(rested)) >= 3)
    table = next(name for name in names.values() if (cluster.sequencer(name, server) is not None) == CONTROL)
    return read_during_outage(cluster, server, table)


run(case)
