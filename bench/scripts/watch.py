#!/usr/bin/env python3
"""Prints a JSON line each second of what this machine and its node do, for phases.py. It runs until it is stopped.

Usage: watch.py [NODE_URL [NODE_OUTPUT]]
With the file that takes the node's output, it also has the JVM print its threads there, and counts what tasks wait for.
"""

import json
import os
import re
import signal
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any, TextIO

TICKS = os.sysconf("SC_CLK_TCK")
SECONDS_BETWEEN_DUMPS = 3
FRAME = re.compile(r"at io\.tidemark\.([a-z0-9.]+)\.([A-Z]\w+)\S*?\.([\w$]+)\(")


def machine() -> dict[str, float]:
    user, nice, system, idle, disk, irq, soft, stolen = (
        int(ticks) / TICKS for ticks in Path("/proc/stat").read_text().split()[1:9]
    )
    devices = [line.split() for line in Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]]
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    outer = [device for device in devices if device[0] != "lo"]
    return {
        "busy": user + nice + system + irq + soft,
        "idle": idle,
        "disk": disk,
        "stolen": stolen,
        "ours": sum(cpu_of(stat) for stat in Path("/proc").glob("[0-9]*/stat")),
        # A tunnel's bytes pass two devices.
        "received": max((int(device[1]) for device in outer), default=0),
        "sent": max((int(device[9]) for device in outer), default=0),
        "packets": max((int(device[2]) + int(device[10]) for device in outer), default=0),
        "disk_read": 1024 * int(memory["pgpgin"]),
        "disk_written": 1024 * int(memory["pgpgout"]),
    }


def cpu_of(stat: Path) -> float:
    try:
        fields = stat.read_text().split()
    except OSError:
        return 0
    return (int(fields[13]) + int(fields[14])) / TICKS if fields[1] in ("(java)", "(minio)") else 0


def node(url: str) -> Any:
    request = urllib.request.Request(
        f"{url}/v1/stats", headers={"Authorization": f"Bearer {os.environ.get('TIDEMARK_TOKEN', '')}"}
    )
    try:
        with urllib.request.urlopen(request, timeout=2) as reply:
            stats = json.load(reply)
    except OSError:
        return None
    return {name: stats[name] for name in ("pid", "roles", "jobs", "heap_used_bytes", "bytes_from_peers")}


def waits(output: TextIO) -> dict[str, int]:
    """Each task's own thread, by its kind and by where it stands."""
    counts: Counter[str] = Counter()
    for thread in output.read().split('\n\n"'):
        # The scheduler's own frames only say that a thread waits, and not for what.
        frames = [frame for frame in FRAME.findall(thread) if frame[0] != "core"]
        if frames and "ServerLink.runAndReport" in thread:
            computing = "State: RUNNABLE" in thread and "sun.nio.ch." not in thread
            caller = next((frame for frame in frames if not frame[0].startswith("store")), frames[0])
            place = f"{caller[1]}.{caller[2]}" + ("" if caller == frames[0] else f">{frames[0][1]}")
            runners = [name for package, name, method in frames if method == "run" and "cluster" not in package]
            task = next((name for name in reversed(runners) if not name.endswith("Task")), "?")
            counts[f"{task} {'computing' if computing else place}"] += 1
    return counts


def main(url: str | None = None, output_file: str | None = None) -> None:
    output = open(output_file, errors="replace") if output_file else None  # noqa: SIM115
    while True:
        time.sleep(1 - time.time() % 1)
        sample: dict[str, Any] = {"time": time.time(), "cores": os.cpu_count(), **machine()}
        sample["node"] = node(url) if url else None
        if output and sample["node"] and int(sample["time"]) % SECONDS_BETWEEN_DUMPS == 0:
            os.kill(sample["node"]["pid"], signal.SIGQUIT)
            time.sleep(0.5)
            sample["waits"] = waits(output)
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
