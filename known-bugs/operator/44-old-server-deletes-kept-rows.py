"""A drop by name keeps the rows for a day, but a server of 0.3.0 deletes them at once. --control has no such server."""

import time

from opskit import CONTROL, ROOT, attempt, run


def case(site):
    node = site.node("node").start()
    node.create("t", id="long")
    node.call("DELETE", "/v1/tables/t")
    table = node.create("t", id="long")["id"]
    node.write("t", [{"id": 1}])
    other = site.node("other", role="server", home=ROOT if CONTROL else site.release("cea0cacc")).start()
    other.rows("t")
    node.call("DELETE", "/v1/tables/t")
    end = time.monotonic() + 10
    while (got := attempt(lambda: node.get("t", "dropped/rows", id=table)["rows"])) == [{"id": 1}] and time.monotonic() < end:
        time.sleep(0.2)
    return got == [{"id": 1}], f"Expected the dropped table's row to be kept; got {got}"


run(case)
