"""Flink's incremental read of exactly one commit is silently empty if that commit replaces a row of its own.

--control writes each key once.
"""

import re
import threading
import time

from rig import CONTROL, Rig, main


def case():
    with Rig() as rig:
        rig.create("parcels", {"id": "long"}, key=["id"])
        rig.create("witness", {"id": "long"})
        rig.write("parcels", {"id": [1, 2] if CONTROL else [1, 2, 2]})
        rig.write("witness", {"id": [99]})
        stream = "SELECT id FROM tm.`default`.{} /*+ OPTIONS('streaming'='true', 'monitor-interval'='1s') */"
        job = rig.flink([stream.format("parcels") + " UNION ALL " + stream.format("witness")])
        got = []
        threading.Thread(target=lambda: [got.extend(map(int, re.findall(r"^\+I\[(\d+)\]", line))) for line in job.stdout], daemon=True).start()
        end = time.monotonic() + 150
        while 99 not in got and job.poll() is None and time.monotonic() < end:
            time.sleep(0.2)
        time.sleep(15)
        failed = job.poll() is not None
        assert failed or 99 in got, "the stream is too slow"
        ids = sorted(set(got) - {99})
        return failed or ids == [1, 2], f"expected ids [1, 2] or a failed job, got {ids} and a job that {'failed' if failed else 'runs on'}"


main(case)
