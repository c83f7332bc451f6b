"""A backup that is started at another address, beside the live cluster, makes the live cluster lose rows.

The backup is taken as the runbook says, with every node down, but the node had been killed. So the backup still names its
address. With --control the node is stopped with SIGTERM.
"""

# Fixed.

import time
from concurrent.futures import ThreadPoolExecutor

from kit import node_on, post, sync
from rig import CONTROL, attempt, run


def case(site):
    live = site.node()
    tables = [f"t{n}" for n in range(16)]
    for table in tables:
        live.create(table, {"id": "long"})
        for n in range(4):
            live.write(table, {"id": [n]})
    sync(site.store, site.folder / "backup")
    live.stop() if CONTROL else live.kill()
    sync(site.store, site.folder / "backup")
    live.start().write("t0", {"id": [4]})

    sync(site.folder / "backup", site.folder / "copy")
    copy = node_on(site, site.folder / "copy")
    time.sleep(2)
    print("a read of the sound copy:", attempt(lambda: len(copy.rows("t0"))))
    with ThreadPoolExecutor(len(tables)) as pool:
        list(pool.map(lambda table: post(live, table, "compact"), tables))
    copy.stop()
    for table in tables:
        post(live, table, "clean", {"retain_seconds": 0})
    live.stop()
    live.start()
    errors = {table: got for table in tables if isinstance(got := attempt(lambda: live.rows(table)), str)}
    for table, error in errors.items():
        left = list((site.store / "tables" / live.call("GET", f"/v1/tables/{table}")["id"]).rglob("*.parquet"))
        print(table, error, f"({len(left)} data files are left)")
    return not errors, f"Expected all {len(tables)} live tables to keep their rows; got {len(errors)} whose only data file is missing"


run(case)
