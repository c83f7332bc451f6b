"""A server whose listing of a table's checkpoints is overtaken by a trim calls the sound table `damaged`.

In a folder store a listing reads the names first, and then leaves out those that are gone. If a newer checkpoint is written and the old
one trimmed in between, the server finds no checkpoint at all. Here a server comes back from a pause to a slow disk, while another takes
commits. Nothing is lost, so a read gives rows or `unavailable`. --control commits nothing meanwhile.
"""

# Fixed.

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import CONTROL, Node, attempt, run
from rig.log import last_slot, slots_of
from rig.nodes import wait_for


def with_slow_checkpoints(site):
    library = site.folder / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow.c"), "-ldl"], check=True)
    return Node(site, [f"--store={site.store}", "--role=server"], {
        "TIDEMARK_JAVA_OPTS": "-Xmx768m -XX:ActiveProcessorCount=3", "LD_PRELOAD": str(library), "SLOW_PATHS": "/checkpoints",
        "SLOW_FLAG": str(site.folder / "slow"), "SLOW_HELD": str(site.folder / "held")})


def case(site):
    writer = site.node("--set=checkpoint_slots=10")
    reader = with_slow_checkpoints(site)
    writer.create("t", {"id": "long"})
    writer.write("t", {"id": [1]})
    assert reader.start().rows("t") == [{"id": 1}]
    table = writer.call("GET", "/v1/tables/t")["id"]

    def write_until(done):
        for _ in range(3000):
            if done():
                return
            writer.write("t", {"id": [1]})
            time.sleep(0.02)
        raise RuntimeError("There was no end to the writing")

    reader.process.send_signal(signal.SIGSTOP)
    writer.write("t", {"id": [1]})
    unseen = slots_of(site.store, table)[last_slot(site.store, table)]
    write_until(lambda: not any(name.exists() for name in unseen))
    time.sleep(2)
    flag, held = site.folder / "slow", site.folder / "held"
    flag.touch()
    reader.process.send_signal(signal.SIGCONT)
    with ThreadPoolExecutor(1) as pool:
        read = pool.submit(attempt, lambda: len(reader.rows("t")))
        for stall in range(1, 12):
            wait_for("a listing", lambda: held.exists() or read.done())
            if read.done():
                break
            time.sleep(0.3)
            listed = list((site.store / "log" / table / "checkpoints").glob("[0-9]*"))
            time.sleep(2) if CONTROL else write_until(lambda: not any(file.exists() for file in listed))
            held.rmdir()
            flag.write_text("x" * stall)
        flag.unlink()
        got = read.result()
    return isinstance(got, int) or got.startswith("error 503"), f"expected a count of rows or 503, got {got}"


run(case)
