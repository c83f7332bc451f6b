"""A Spark job with Trigger.AvailableNow that is run again and again fails for good one retention after its first run.

The retention is 20 s here, in place of an hour, and the job is never more than one commit behind. --control keeps the hour.
"""

import time

from rig import CONTROL, Refused, run
from rig.engines import Spark


def case(site):
    node = site.node()
    node.create("t", {"id": "long"}, retain_seconds=3600 if CONTROL else 20)
    spark = Spark(node)
    spark.sql("SELECT * FROM streams.default.t")
    start, got, written, errors = time.monotonic(), [], [], []
    while time.monotonic() < start + 60 and len(errors) < 3:
        written.append(len(written))
        node.write("t", {"id": written[-1:]})
        try:
            got.extend(int(row[0]) for row in spark.stream("streams.default.t"))
        except Refused as error:
            errors.append(f"{time.monotonic() - start:.0f} s: {str(error).split(' <- ')[0][-130:]}")
        time.sleep(1)
    return sorted(got) == written, f"read {len(got)} of {len(written)} commits, with the errors {errors}"


run(case)
