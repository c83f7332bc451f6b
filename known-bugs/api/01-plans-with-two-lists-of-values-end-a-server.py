"""Plans of `a IN (500 values) AND b IN (500 values)` on an index of (a, b) run a server out of memory.

The table has four rows. The planner makes a key of each of the 250,000 pairs and claims no memory for them. So 32 Iceberg plans at
once, of 40 KB each, end a server of 1 GiB, and so does one request of 700 KB to /v1/plans with 80 such alternatives. A read token is
enough. The promise is that reads claim their memory, and get 503 or 413 beyond it.
--control asks for one value of b, in bodies as long.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from kit import ask, bearer, ran_out, start
from rig import CONTROL, run

TABLE = "/iceberg/v1/namespaces/default/tables/t"
OF_A, OF_B = (999, 1) if CONTROL else (500, 500)


def values(column, count, first=0, width=0):
    return [f"{column}{first + i}".ljust(width, "x") for i in range(count)]


def case(site):
    node = start(site, heap_mib=1024, access="ana read token-of-ana\n")
    node.create("t", {"a": "string", "b": "string"})
    node.write("t", {"a": ["a1", "a2"], "b": ["b1", "b2"]})
    node.write("t", {"a": ["a3", "a4"], "b": ["b3", "b4"]})
    node.index("t", "ab", "a", "b")
    metadata = node.call("GET", TABLE)["metadata"]

    both = {"type": "and", "left": {"type": "in", "term": "a", "values": values("a", OF_A, width=36)},
            "right": {"type": "in", "term": "b", "values": values("b", OF_B, width=36)}}
    with ThreadPoolExecutor(32) as pool:
        many = Counter(pool.map(lambda _: ask(node, "POST", TABLE + "/plan", {"filter": both}, headers=bearer("token-of-ana")).split()[0], range(96)))
    died_of_many = ran_out(node)
    node.kill()
    node.log.write_text("")
    node.start()

    alternatives = [{"and": [{"field": 1, "type": "string", "in": values("a", OF_A, 1000 * i)},
                             {"field": 2, "type": "string", "in": values("b", OF_B)}]} for i in range(80)]
    one = ask(node, "POST", "/v1/plans", {
        "source": {"format": "iceberg", "id": metadata["table-uuid"], "location": metadata["location"]},
        "snapshot_id": metadata["current-snapshot-id"], "filter": {"or": alternatives}, "estimate": True}, headers=bearer("token-of-ana"))
    died_of_one = ran_out(node)
    return not died_of_many and not died_of_one, (
        f"expected plans or refusals from a server that lives, got {dict(many)} for the Iceberg plans (out of memory: {died_of_many}) "
        f"and {one[:40]} for the one request (out of memory: {died_of_one})")


run(case)
