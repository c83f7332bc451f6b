"""Regular purges stop a build with a rate limit, though the limit has room for both.

Each purge cuts the build's wait short, and the time that it has waited does not count. --control has one purge in place of three.
"""

import time

from rig import CONTROL, run
from rig.nodes import tag, wait_for

FILE, TASK, RATE, GAP = 500, 10000, 1000, 20


def case(site):
    def done():
        return node.call("GET", "/v1/tables/t/indexes/i")["rows_done"]

    def post(path, body):
        return node.insist("POST", "/v1/tables/t/" + path, body, headers={**node.seen("t"), **tag()})

    node = site.node(f"--set=task_rows={TASK}", f"--set=file_rows={FILE}", "--set=upkeep_millis=3600000", "--set=clean_millis=3600000")
    node.create("t", {"id": "long"})
    node.commit("t", files=[site.put(f"{n:04}.parquet", {"id": range(n * FILE, (n + 1) * FILE)}).as_uri() for n in range(1600)])
    post("indexes", {"name": "i", "columns": ["id"], "max_rows_per_second": 40000})
    wait_for("three quarters", lambda: done() >= 600000)
    post("indexes/i/limit", {"max_rows_per_second": RATE})
    time.sleep(2)
    before, start = done(), time.monotonic()
    for turn in range(1 if CONTROL else 3):
        time.sleep(GAP - 3 if turn else 0)
        post("deletes", {"request_id": f"d{turn}", "column": "id", "in": [piece * TASK + turn * FILE for piece in range(58)]})
        post("compact", {"purge": True})
        began = time.monotonic()
        post("clean", {"purge": True, "retain_seconds": 0})
        print(f"purge from {began - start:.0f} s to {time.monotonic() - start:.0f} s, rows_done {done()}", flush=True)
    last, ended = done(), time.monotonic()
    wait_for("progress", lambda: done() > last, 200)
    pause = time.monotonic() - ended
    return pause < 36, (f"expected a pause of about 27 s after the last purge (17 s of debt, 10 s for a task), got {pause:.0f} s, "
                        f"and {last - before} rows done in the {ended - start:.0f} s before it")


run(case)
