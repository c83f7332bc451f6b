"""One file of equality deletes of 14 MiB runs every worker out of memory in turn, and following stops.

It has 30 million keys, as a bulk upsert or a bulk delete writes, since writers begin a new file only at 64 or 512 MiB. Each worker has
one slot, and the 2 GiB that docs/deployment.md gives it "whatever the table's size".
--control writes the same keys into 30 files.
"""

import time

from kit import Lake, follow
from rig import CONTROL, Node, attempt, run

KEYS = 30_000_000
KEY = "PW-LHR-2027-01-09-00000000000-#"


def case(site):
    server = site.node(role="server")
    workers = [Node(site, [f"--store={site.store}", "--role=worker"], {"TIDEMARK_JAVA_OPTS": "-Xmx2g -XX:ActiveProcessorCount=2"}) for _ in range(2)]
    for worker in workers:
        worker.command[worker.command.index("--slots=2")] = "--slots=1"
        worker.start()
    lake = Lake(server)
    lake.create(columns={"id": "string"}, key=["id"])
    lake.write(rows=[{"id": KEY.replace("#", "7")}, {"id": "stays"}])
    follow(server)
    step = 1_000_000 if CONTROL else KEYS
    for first in range(0, KEYS, step):
        lake.write(deletes={"from": first, "to": first + step, "row": {"id": KEY}}, by=["id"])
    megabytes = sum(file.stat().st_size for file in site.lake.rglob("eq-*.parquet")) >> 20
    end = time.monotonic() + 75
    while isinstance(got := attempt(lambda: server.rows("t")), str) and "503" in got and time.monotonic() < end:
        if all("OutOfMemory" in worker.log.read_text() for worker in workers):
            break
        time.sleep(0.5)
    ended = [worker.process.poll() for worker in workers]
    exhausted = sum("OutOfMemory" in worker.log.read_text() for worker in workers)
    return got == [{"id": "stays"}] and ended == [None, None] and not exhausted, (
        f"expected one row and two live workers after {megabytes} MiB of deletes; got {got}, exit statuses {ended}, {exhausted} out of memory")


run(case)
