"""A server that fell behind takes a hole in the middle of the log for its end, and answers with old rows.

It is paused over three commits, the sequencer stops, and the slots of the first two are lost. Later slots are there.
With --control no slot is lost.
"""

# Fixed.

import signal
import time

from rig import CONTROL, attempt, run
from rig.log import last_slot, lose, slots_after


def case(site):
    def ids():
        return attempt(lambda: sorted(row["id"] for row in b.rows("t")))

    a = site.node(role="server")
    a.create("t", {"id": "long"})
    table = a.call("GET", "/v1/tables/t")["id"]
    a.write("t", {"id": [1]})
    b = site.node(role="server")
    assert ids() == [1] and a.call("GET", "/v1/tables/t")["sequencer"] == a.url
    b.process.send_signal(signal.SIGSTOP)
    known = last_slot(site.store, table)
    for n in (2, 3, 4):
        a.write("t", {"id": [n]})
    a.stop()
    if not CONTROL:
        lose(site.store, table, slots_after(site.store, table, known)[:2])
    b.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    read = ids()
    print("commit of 5:", attempt(lambda: b.write("t", {"id": [5]})))
    again = ids()
    right = all(got == want or "damaged" in str(got) for got, want in [(read, [1, 2, 3, 4]), (again, [1, 2, 3, 4, 5])])
    return right, f"Expected ids 1 to 4 and then 1 to 5, or `damaged`; got {read} and {again}"


run(case)
