"""One writer commits Parquet files in place, one after another, and the table takes each at once. One node has the default settings."""

import os
import random
import threading

from kit import outcome, plan
from rig import CONTROL, run

ROWS = 1_000_000


def case(site):
    node = site.node(heap_mib=1024)
    node.create("t", {"id": "long", "name": "string"})
    names = [f"Recipient number {random.getrandbits(40)} of the depot" for _ in range(200)]
    model = site.put("model.parquet", {"id": [1] * ROWS, "name": random.choices(names, k=ROWS)})
    stop, taken = threading.Event(), []

    def commit():
        os.link(model, file := site.lake / f"{len(taken)}.parquet")
        node.import_file("t", file)
        taken.append(file)

    def write():
        while not stop.wait(0.1) and len(taken) < (3 if CONTROL else 1000):
            commit()

    commit()
    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    plan(node, {"name": "i", "columns": ["words(name)"]})
    half = outcome(node, "i", 35)
    index = outcome(node, "i", 35)
    stop.set()
    writer.join()
    return index["state"] == "ready", (f"after {len(taken)} commits the index is in the phase {index['phase']}, "
                                       f"and its debt went from {half['debt_files']} to {index['debt_files']} files")


run(case)
