"""A log slot is lost after cleanup has deleted the vector of the state before it. The runbook's recovery then undoes an earlier delete.

--control has no cleanup after that slot.
"""

import re
import shutil

import pyarrow as pa
from opskit import CONTROL, attempt, run, wait_for


def case(site):
    cleanup = [] if CONTROL else ["--set=clean_millis=1000"]
    node = site.node("node", options=["--set=file_rows=1000", *cleanup]).start()
    table = node.create("t", key="id", id="long")["id"]
    node.commit("t", files=[site.put("a.parquet", pa.table({"id": range(20_000)})).as_uri()], **{"import": True})
    node.write("t", [{"id": 1}], "deletes")
    node.post("t", "compact")
    [vector] = site.store.rglob("[!.]*.vectors")
    slots = site.store / "log" / table / "slots"
    earlier = set(slots.iterdir())
    node.write("t", [{"id": 2}], "deletes")
    node.post("t", "compact")
    if not CONTROL:
        wait_for("cleanup", lambda: not vector.exists(), 30)
    node.kill()
    for slot in set(slots.iterdir()) - earlier:
        slot.unlink()
    shutil.rmtree(site.store / "witness" / table)
    node = site.node("uncached", options=["--set=file_rows=1000"]).start()
    print("repair:", repair := attempt(lambda: node.post("t", "repair")))
    if named := re.search(r"tables/\S+\.vectors", str(repair)):
        node.post("t", "repair", {"give_up": [named[0]]})
    back = {"id": 1} in node.rows("t")
    return not back, f"Expected the row that was deleted before the slot to stay deleted; it {'is back' if back else 'did'}"


run(case)
