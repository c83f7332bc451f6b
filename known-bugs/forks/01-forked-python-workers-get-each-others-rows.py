"""Workers of a `multiprocessing.Pool` that use their parent's client get the rows of each other's lookups.

They inherit its open connection, and whichever reads first takes the reply. That breaks B2 and R3. --control gives each worker a client.
"""
# Fixed.

import multiprocessing

from kit import tidemark
from rig import CONTROL, run

index = None


def connect(url):
    global index
    index = tidemark.Client(url, timeout=3).table("parcels").index("id")


def look_up(key):
    try:
        return key, [row["id"] for row in index.lookup(tidemark.equals(key)).rows]
    except Exception:
        return key, None


def case(site):
    node = site.node()
    node.create("parcels", {"id": "long"})
    node.write("parcels", {"id": list(range(1000))})
    node.index("parcels", "id", "id")
    connect(node.url)
    wrong = []
    for _ in range(3):
        index.wait()  # Any call leaves a connection open.
        pool = multiprocessing.get_context("fork").Pool(4, *((connect, [node.url]) if CONTROL else ()))
        answers = pool.map(look_up, range(200))
        pool.close()
        pool.join()
        wrong += [(key, got) for key, got in answers if got != [key] and (CONTROL or got is not None)]
        if wrong:
            break
    return not wrong, f"expected each key's own row or an error, got {len(wrong)} others' rows, as (key, ids): {wrong[:4]}"


run(case)
