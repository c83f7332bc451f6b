"""The machines of a server and its workers are suspended at once with their clocks. On waking, the server lacks a replacement's commit.

--control freezes them for as long with their clocks running.
"""

# Fixed.

import time

from kit import Machine, ids, patient_ids, unstarted, write
from rig import CONTROL, attempt, run
from rig.s3 import Minio

STORE = "s3://bucket/tidemark"


def case(site):
    minio, machines = Minio(site), Machine(site)
    old, *workers = (unstarted(site, STORE, role=role, environment={**minio.direct(), **machines.environment, "TIDEMARK_MACHINE": f"m{number}"}).start()
                     for number, role in enumerate(["server", "worker", "worker"]))
    old.create("t", {"id": "long"})
    write(old, "t", {"id": [1]})
    end = time.monotonic() + 8
    while time.monotonic() < end:
        assert patient_ids(old) == [1]
        time.sleep(0.02)
    with machines.suspended(old, *workers, clocks_stop=not CONTROL):
        write(unstarted(site, STORE, environment=minio.direct()).start(), "t", {"id": [2]})
    got = [attempt(lambda: ids(old)) for _ in range(50)]
    return [1] not in got, f"expected [1, 2] or an error from 50 reads, got [1] from {got.count([1])}"


run(case)
