"""A server of 0.3.0 joins after a table was made, and the two refuse each other's ids of a compaction's snapshot.

--control has two servers of this release.
"""

from opskit import CONTROL, ROOT, attempt, run

TABLE = "/iceberg/v1/namespaces/default/tables/t"


def case(site):
    node = site.node("node").start()
    node.create("t", key="id", id="long")
    for key in (1, 2):
        node.write("t", [{"id": key}])
    node.post("t", "compact")
    other = site.node("other", role="server", home=ROOT if CONTROL else site.release("cea0cacc")).start()
    ids = [server.call("GET", TABLE)["metadata"]["current-snapshot-id"] for server in (node, other)]
    node.write("t", [{"id": 3}])

    def rows(server, snapshot):
        tasks = server.call("POST", TABLE + "/plan", {"snapshot-id": snapshot})["file-scan-tasks"]
        return sum(task["data-file"]["record-count"] for task in tasks)

    got = [attempt(lambda: rows(server, snapshot)) for server, snapshot in zip((other, node), ids)]
    return got == [2, 2], f"Expected each server to plan the 2 rows of the other's snapshot; got {got}"


run(case)
