"""A server starts with its clock an hour slow, and the clock is put right at once. A time of that run is read, and gives its rows.

After the next orderly restart and one read of a later time, the same time is `expired`, though the server was running then and
the retention is an hour. That breaks R8, M2 and O8 (only the outage is `expired`). The control starts with a true clock.
"""
# Fixed.

import datetime
import time
from pathlib import Path

from rig import CONTROL, attempt, run


def now():
    time.sleep(0.3)
    moment = datetime.datetime.now(datetime.timezone.utc).isoformat().replace("+00:00", "Z")
    time.sleep(0.3)
    return moment


def case(site):
    clock = site.folder / "clock"
    node = site.node()
    node.create("t", {"id": "long"})
    node.stop()
    node.start()  # Any earlier restart will do.
    node.stop()
    clock.write_text("+0\n" if CONTROL else "-3600\n")
    node.environment.update(LD_PRELOAD=str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))), FAKETIME_TIMESTAMP_FILE=str(clock),
                            FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    node.start()
    clock.write_text("+0\n")
    time.sleep(2)
    node.write("t", {"id": [1]})
    moment = now()
    first = node.rows("t", at_time=moment)
    node.stop()
    node.start()
    node.write("t", {"id": [2]})
    node.rows("t", at_time=now())
    again = attempt(lambda: node.rows("t", at_time=moment))
    return again == first, f"expected {moment} to give {first} again, got {again}"


run(case)
