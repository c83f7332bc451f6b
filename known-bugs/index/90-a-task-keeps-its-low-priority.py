"""Other programs fill a local worker's core once its task has begun. It goes on at low priority, and so gets a sliver of that core.

With --control they run from the start, so the task begins at normal priority.
"""

# Fixed.

import os
import time
from pathlib import Path

import numpy as np
from rig import CONTROL, Node, run
from rig.nodes import tag, wait_for

LOOPS = 4


def ticks(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


def case(site):
    def fill_the_core():
        return [site.spawn(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"], site.folder / "loops.log", {}) for _ in range(LOOPS)]

    server, core = site.node(role="server"), max(os.sched_getaffinity(0))
    worker = Node(site, [f"--store={site.store}", "--role=worker"], {"TIDEMARK_JAVA_OPTS": "-Xmx768m -XX:TieredStopAtLevel=1"})
    worker.command = ["taskset", "-c", str(core), *("--slots=1" if word == "--slots=2" else word for word in worker.command)]
    worker.start()
    server.create("t", {"id": "string"})
    server.import_file("t", site.put("a.parquet", {"id": np.random.default_rng(1).integers(1 << 62, size=4_000_000).astype(str)}))
    loops = CONTROL and fill_the_core()
    if CONTROL:
        server.create("small", {"id": "long"})
        server.import_file("small", site.put("b.parquet", {"id": range(100_000)}))
        server.index("small", "id", "id")
    idle = ticks(worker.process)
    server.insist("POST", "/v1/tables/t/indexes", {"name": "id", "columns": ["id"]}, headers=tag())
    wait_for("the task", lambda: ticks(worker.process) > idle + 50)
    loops = loops or fill_the_core()
    time.sleep(6)
    before = ticks(worker.process), ticks(loops[0])
    time.sleep(6)
    share = (ticks(worker.process) - before[0]) / (ticks(loops[0]) - before[1])
    assert server.call("GET", "/v1/tables/t/indexes/id")["state"] == "building"
    return share > 0.6, f"expected the starved worker to get as much time as each other program, got {share:.2f} of that"


run(case)
