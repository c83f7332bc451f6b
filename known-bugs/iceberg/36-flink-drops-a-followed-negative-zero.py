"""Flink's `x >= 0` misses -0.0 in a followed table, as it does in the source. --control stores +0.0."""

import re

from rig import CONTROL, Rig, main


def case():
    with Rig(follows=True) as rig:
        rig.sql("CREATE TABLE lake.db.t (id long, x double)")
        rig.sql(f"INSERT INTO lake.db.t VALUES (1, double('{0.0 if CONTROL else -0.0}')), (2, 5), (3, -5)")
        rig.follow("t", "db.t")
        job = rig.flink(["SELECT id FROM tm.`default`.t WHERE x >= 0"], "execution.runtime-mode=batch")
        got = sorted(re.findall(r"\+I\[(\d+)\]", job.stdout.read()))
        if job.wait():
            return not CONTROL, "got an error"
        return got == ["1", "2"], f"expected ids 1 and 2 or an error, got {got}"


main(case)
