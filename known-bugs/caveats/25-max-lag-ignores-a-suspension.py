"""After its machine was suspended for 10 s, a node answers `max_lag_ms=3000` without a commit that is 10 s old.

--control freezes the node for as long with its clocks running.
"""

import time

import pyarrow as pa
from kit import Machine, follow, ids, patient_ids, sql_lake
from rig import CONTROL, attempt, run


def case(site):
    source = sql_lake(site).create_table("db.t", pa.schema([("id", pa.int64())]))
    source.append(pa.table({"id": [1]}))
    node, machine = site.node(), Machine(site)
    node.stop()
    node.environment = {**node.environment, **machine.environment}
    follow(node.start())
    for _ in range(20):
        assert patient_ids(node, max_lag_ms=3000) == patient_ids(node) == [1]
    with machine.suspended(node, clocks_stop=not CONTROL):
        source.append(pa.table({"id": [2]}))
        time.sleep(10)
    got = attempt(lambda: ids(node, max_lag_ms=3000))
    return got != [1], f"expected [1, 2] or an error, got {got}"


run(case)
