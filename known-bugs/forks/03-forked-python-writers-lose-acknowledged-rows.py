"""Workers of a `multiprocessing.Pool` that use their parent's client get an instant for rows that are never committed.

One takes the reply to another's upload, and commits that part in place of its own. That breaks B1 and H3. --control gives each a client.
"""
# Fixed.

import multiprocessing

from kit import tidemark
from rig import CONTROL, run

table = None


def connect(url):
    global table
    table = tidemark.Client(url, timeout=3).table("parcels")


def write(key):
    try:
        table.write({"id": [key]})
        return key
    except Exception:
        return None


def case(site):
    node = site.node()
    node.create("parcels", {"id": "long"})
    connect(node.url)
    acknowledged = set()
    for start in range(0, 400, 40):
        table.info()  # Any call leaves a connection open.
        pool = multiprocessing.get_context("fork").Pool(4, *((connect, [node.url]) if CONTROL else ()))
        acknowledged |= set(pool.map(write, range(start, start + 40))) - {None}
        pool.close()
        pool.join()
    lost = sorted(acknowledged - {row["id"] for row in node.rows("parcels")})
    return not lost, f"expected all {len(acknowledged)} acknowledged rows, and {len(lost)} are missing: {lost[:8]}"


run(case)
