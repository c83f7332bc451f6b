"""A build whose task exhausts the heap of every worker neither ends nor fails, and goes on ending workers.

The worker's heap is far below the manual's least, so that what a sort holds outside its accounts does not fit. It is started again
after each exit, as by a supervisor. With --control it has 512 MiB.
"""
# Fixed.

import time

import numpy as np
import pyarrow as pa
from rig import CONTROL, Node, run

ROWS, MOST_DEATHS = 2_000_000, 8


def start_worker(site):
    options = f"-Xmx{512 if CONTROL else 40}m -XX:+UseSerialGC -XX:ActiveProcessorCount=2 -XX:+ExitOnOutOfMemoryError"
    worker = Node(site, [f"--store={site.store}", "--role=worker"], {"TIDEMARK_JAVA_OPTS": options})
    worker.process = site.spawn(worker.command, worker.log, worker.environment)
    return worker


def case(site):
    node = site.node("--set=upkeep_millis=3600000", role="server")
    node.create("t", {"note": "binary"})
    notes = np.random.default_rng(1).integers(97, 123, ROWS * 40, np.uint8).view("S40")
    node.commit("t", files=[site.put("notes.parquet", {"note": pa.array(notes, pa.binary())}, data_page_size=12 << 20, use_dictionary=False).as_uri()])
    node.insist("POST", "/v1/tables/t/indexes", {"name": "note", "columns": ["note"]}, headers=node.seen("t"))
    worker, deaths, end = start_worker(site), 0, time.monotonic() + 150
    while (index := node.call("GET", "/v1/tables/t/indexes/note"))["state"] == "building" and deaths < MOST_DEATHS and time.monotonic() < end:
        if worker.process.poll() is not None:
            assert "OutOfMemoryError" in worker.log.read_text(), worker.log.read_text()[-2000:]
            worker, deaths = start_worker(site), deaths + 1
        time.sleep(0.2)
    right = index["state"] == "ready" or (index["state"] == "failed" and "memory" in index["reason"])
    return right, f"after {deaths} workers had run out of memory, the index is {index['state']}: {index.get('reason')}"


run(case)
