"""After its only upload store is lost and retired, a keyed table with over 20 unsettled parts stays unreadable, however often the operator gives up what `repair` names.

`--give-up` with the store's address takes the data files and leaves their key sets. `repair` names only 20 of those, and giving up
some has no effect unless all are named at once. The table's imported rows are intact. --control has 15 parts.
"""

# Fixed.

import re
import shutil
import subprocess
import time

from rig import CONTROL, Refused, attempt, run
from rig.nodes import LAUNCHER


def repair(node, *given_up):
    """The objects that it names."""
    try:
        node.insist("POST", "/v1/tables/t/repair", {"give_up": given_up}, headers=node.seen("t"))
        return []
    except Refused as error:
        return sorted(set(re.findall(r"tables/[\w/-]+\.(?:part|parquet)", str(error))))


def case(site):
    uploads = site.folder / "uploads"
    node = site.node(f"--upload-store={uploads}")
    node.create("t", {"id": "long"}, key=["id"])
    node.import_file("t", site.put("a.parquet", {"id": range(100)}))
    node.commit("t", parts=[node.part("t", {"id": [1000 + number]}) for number in range(15 if CONTROL else 30)])
    uploads.rename(site.folder / "lost")
    shutil.rmtree(site.folder / "lost")
    subprocess.run([LAUNCHER, "retire-store", uploads, "--store", site.store], check=True, capture_output=True)
    node.stop()
    node.start()

    repair(node, str(uploads))
    for _ in range(10):
        if named := repair(node):
            repair(node, *named)
    end = time.monotonic() + 5
    while isinstance(got := attempt(lambda: len(node.rows("t"))), str) and time.monotonic() < end:
        time.sleep(0.5)
    return got == 100, f"expected the 100 imported rows after giving up, up to ten times, all that repair names; got {got}"


run(case)
