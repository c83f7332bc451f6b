"""`repair` of a sound followed table fails as `damaged` if the source replaces and vacuums a file while it runs.

The advice is to restore the files or give them up.
--control leaves the VACUUM out.
"""

import subprocess

from rig import CONTROL, attempt, run
from rig.nodes import ROOT

WRITER = """
import os, sys, pyarrow as pa
from deltalake import DeltaTable, write_deltalake
def write(rows, mode="append", **more): write_deltalake(sys.argv[1], pa.table(rows), mode=mode, **more)
def table(version=None): return DeltaTable(sys.argv[1], version=version)
def vacuum(): table().vacuum(0, dry_run=False, enforce_retention_duration=False)
exec(sys.argv[2])
sys.stdout.flush()
os._exit(0)
"""


def source(site, code):
    return subprocess.run([ROOT / ".tools/deltalake/bin/python", "-c", WRITER, site.lake / "t", code], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def follow(site):
    node = site.node()
    node.insist("POST", "/v1/follows", {"table": "t", "delta": (site.lake / "t").as_uri()})
    return node


def case(site):
    source(site, 'write({"id": [0]})')
    node = follow(site)
    loop = f'import time\nfor n in range(10**6): write({{"id": [n]}}, "overwrite"); {"pass" if CONTROL else "vacuum()"}; time.sleep(0.4)'
    site.spawn([ROOT / ".tools/deltalake/bin/python", "-c", WRITER, site.lake / "t", loop], site.folder / "writer.log", {})
    for tries in range(1, 301):
        got = attempt(lambda: node.call("POST", "/v1/tables/t/repair", {}))
        if "damaged" in got:
            return False, f"expected repairs that find nothing wrong, and number {tries} gave {got}"
    return True, "300 repairs found no damage"


run(case)
