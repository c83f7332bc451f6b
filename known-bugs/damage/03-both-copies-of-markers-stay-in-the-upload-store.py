"""With one --upload-store, both copies of a large latest_by delete's markers stay in that store for all of `request_seconds`.

The table is compacted, cleaned and repaired, so nothing else of it is left there. That one store is then lost and retired.
`repair` finds nothing, and every commit of a late event gets 503. That breaks S6, F6 and "records of deletes have two copies,
which `repair` moves apart". All settings are the defaults. The control deletes fewer keys, whose markers ride in the log.
"""
# Fixed.

import shutil
import subprocess
import uuid

from rig import CONTROL, attempt, run
from rig.nodes import LAUNCHER

KEYS, DELETED = 200_000, 30_000 if CONTROL else 40_000


def case(site):
    uploads = site.folder / "uploads"
    node = site.node(f"--upload-store={uploads}", f"--data-store={site.folder / 'data'}")
    node.create("t", {"id": "long", "at": "long"}, key=["id"], latest_by="at")
    node.import_file("t", site.put("t.parquet", {"id": range(KEYS), "at": [1] * KEYS}))
    node.write("t", {"id": range(DELETED), "at": [10] * DELETED}, "deletes")
    for step in "compact", "clean", "repair":
        node.insist("POST", f"/v1/tables/t/{step}", {})
    print("In the upload store:", [path.name for path in uploads.glob("tables/*/*/*")])
    node.stop()
    shutil.rmtree(uploads)
    subprocess.run([LAUNCHER, "retire-store", uploads, "--store", site.store], check=True, capture_output=True)
    node.start()
    said = attempt(lambda: node.cli("repair", "t"))
    assert len(node.rows("t", columns="id")) == KEYS - DELETED
    commit = {"request_id": uuid.uuid4().hex, "parts": [node.part("t", {"id": [-1], "at": [5]})]}
    got = attempt(lambda: node.call("POST", "/v1/tables/t/commits", commit, timeout=40))
    return not isinstance(got, str), f"expected a new key to commit, got {got}. The repair said {said.strip()!r}"


run(case)
