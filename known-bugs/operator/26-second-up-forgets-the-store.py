#!/usr/bin/env python3
"""`cluster up` in a folder that was first started with --store silently starts an empty cluster. With --control --store is repeated."""
import os
import subprocess

from opskit import CONTROL, ROOT, run


def case(site):
    def command(*words):
        return subprocess.run([ROOT / "bin/tidemark", *words, f"--dir={site.folder}/cluster"], capture_output=True, text=True,
                              env=os.environ | {"TIDEMARK_JAVA_OPTS": "-Xmx256m"})

    up, store = ["cluster", "up", "--workers=0", "--server-heap-mib=512"], [f"--store={site.store}"]
    try:
        assert command(*up, *store).returncode == 0
        assert command("table", "create", "parcels", "id:long").returncode == 0
        command("cluster", "down")
        again = command(*up, *(store if CONTROL else []))
        tables = command("table", "list").stdout
    finally:
        command("cluster", "down")
    return again.returncode != 0 or "parcels" in tables, f"Expected parcels or a refusal; `up` gave {again.returncode}, and the tables are {tables!r}"


run(case)
