"""A backup's disk fills during one run. The table then shrinks, so that its old and new states take under half of that disk.

Every later run fails too, since the first one's useless copies stay. The control leaves out the run that fails.
The place is a small tmpfs in a mount namespace of this script's own.
"""
# Fixed.

import os
import random
import shutil
import subprocess
import sys
import time

from kit import back_up, clean, compact, start, trial, tried
from rig import CONTROL, run


def write(node, ids):
    for first in ids[::250]:
        node.write("t", {"id": range(first, first + 250), "notes": [random.randbytes(1000) for _ in range(250)]})


def case(site):
    disk = site.folder / "backups"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], check=True)
    try:
        node = start(site, "--set=file_rows=250")
        node.create("t", {"id": "long", "notes": "binary"}, key=["id"])
        write(node, range(2000))
        back_up(node, disk / "b")
        write(node, range(2000, 22_000))
        if not CONTROL:
            began = time.monotonic()
            print("The run that does not fit:", tried(lambda: node.cli("backup", disk / "b")), f"after {time.monotonic() - began:.0f} s")
        node.write("t", {"id": range(2000, 22_000)}, "deletes")
        write(node, range(22_000, 24_000))
        compact(node, "t", True)
        clean(node, "t", True)
        size = node.call("GET", "/v1/tables/t")["bytes"]
        later = [tried(lambda: node.call("POST", "/v1/backups", {"uri": str(disk / "b")})["tables"]) for _ in range(3)]
        used = shutil.disk_usage(disk).used
        node.stop()
        rows = tried(lambda: len(trial(site, disk / "b").rows("t", columns="id")))
        return rows == 4000, f"expected a backup of {size >> 20} MiB to fit in 16. The third try gave {later[-1]}, {used >> 20} MiB are used, and a trial has {rows} of 4000 rows"
    finally:
        for process in site.processes:
            process.kill()
            process.wait()
        subprocess.run(["umount", disk])


if "--inside" not in sys.argv:
    unshare = ["unshare", "--mount", *(["--map-root-user"] if os.getuid() else [])]
    if subprocess.run([*unshare, "true"]).returncode:
        print("Could not set the case up: no mount namespace")
        sys.exit(2)
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--inside"])
run(case)
