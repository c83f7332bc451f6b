#!/usr/bin/env python3
"""After the runbook's backup and restore of a folder store to a new disk, every user of the machine can read all rows.

With --control the cluster is only restarted.
"""
import os
import shutil

from opskit import CONTROL, run


def case(site):
    os.umask(0o022)
    node = site.node("node", heap=512).start()
    node.create("t", id="long")
    node.write("t", [{"id": 1}])
    node.stop()
    assert site.sync(site.store, site.folder / "backup").returncode == 0
    if not CONTROL:
        shutil.rmtree(site.store)
        assert site.sync(site.folder / "backup", site.store).returncode == 0
    node.start()
    node.write("t", [{"id": 2}])
    files = list(site.store.rglob("*.parquet"))
    shown = [f for f in files if all(p.stat().st_mode & 0o004 for p in (f, *f.parents) if p.is_relative_to(site.store))]
    warned = "chmod" in node.log.read_text()
    return not shown or warned, f"Expected a private store or a warning; others can read {len(shown)} of {len(files)} data files, and warned is {warned}"


run(case)
