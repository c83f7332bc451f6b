#!/usr/bin/env python3
"""Shows what busy neighbours cost a small piece of work on Linux. No part of Tidemark runs.

probes.py cpu FOLDER     beside one spinning process for each core, at several priorities
probes.py disk FOLDER    beside writers of large files, which sync at several intervals
"""

import argparse
import hashlib
import multiprocessing
import os
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
SMALL_WRITE = os.urandom(300_000)
LARGE_FILE_BYTES = 32 * MIB
PAUSE_SECONDS = 0.015

Action = Callable[[], object]


def write_synced(path: Path, step: bytes, steps: int = 1) -> None:
    with path.open("wb", buffering=0) as file:
        for _ in range(steps):
            file.write(step)
            os.fsync(file.fileno())
    path.unlink()


def percentiles(work: Action, seconds: float) -> list[float]:
    """In milliseconds, by percent."""
    times: list[float] = []
    end = time.monotonic() + seconds
    while time.monotonic() < end or len(times) < 2:
        start = time.perf_counter()
        work()
        times.append(1000 * (time.perf_counter() - start))
        time.sleep(PAUSE_SECONDS)
    return [min(times), *statistics.quantiles(times, n=100, method="inclusive")]


@contextmanager
def beside(neighbours: list[Action]) -> Iterator[None]:
    processes = [multiprocessing.Process(target=neighbour, daemon=True) for neighbour in neighbours]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()


def spin(own_session: bool, idle: bool) -> None:
    launcher = os.getppid()
    if own_session:
        os.setsid()
    os.nice(10)
    if idle:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while os.getppid() == launcher:
        sum(range(100_000))


def probe_cpu(folder: Path, seconds: float) -> None:
    cores = len(os.sched_getaffinity(0))
    cases: dict[str, list[Action]] = {
        "None": [],
        "Same session, nice 10": [partial(spin, own_session=False, idle=False)] * cores,
        "Same session, SCHED_IDLE": [partial(spin, own_session=False, idle=True)] * cores,
        "Own sessions, nice 10": [partial(spin, own_session=True, idle=False)] * cores,
        "Own sessions, SCHED_IDLE": [partial(spin, own_session=True, idle=True)] * cores,
    }
    print("| Spinners | Work passed between two threads, median ms | Three synced writes, median ms |")
    for name, spinners in cases.items():
        with beside(spinners), ThreadPoolExecutor(1) as other:
            relay = percentiles(lambda: [other.submit(hashlib.sha256, SMALL_WRITE).result() for _ in range(3)], seconds)
            writes = percentiles(partial(write_three, folder / "small"), seconds)
        print(f"| {name} | {relay[50]:.1f} | {writes[50]:.1f} |", flush=True)


def write_three(path: Path) -> None:
    for _ in range(3):
        write_synced(path, SMALL_WRITE)


def write_large_files(path: Path, step_bytes: int, pause_seconds: float, written: "Synchronized[int]") -> None:
    launcher = os.getppid()
    step = os.urandom(step_bytes)
    while os.getppid() == launcher:
        write_synced(path, step, LARGE_FILE_BYTES // step_bytes)
        with written.get_lock():
            written.value += LARGE_FILE_BYTES
        time.sleep(pause_seconds)


def probe_disk(folder: Path, seconds: float) -> None:
    cases = [(0, 0, 0), (8, 32 * MIB, 0), (8, 32 * MIB, 2.5), (8, MIB, 0), (1, MIB, 0), (1, 256 * KIB, 0)]
    print("| Bulk writers | Synced every, KiB | Pause after a file, s | MB/s | Small write p50 / p90 / p99, ms |")
    for count, step_bytes, pause in cases:
        written = multiprocessing.Value("q", 0)
        with beside([partial(write_large_files, folder / f"large-{i}", step_bytes, pause, written) for i in range(count)]):
            small = percentiles(partial(write_synced, folder / "small", SMALL_WRITE), seconds)
            rate = written.value / seconds / 1e6
        print(
            f"| {count} | {step_bytes // KIB} | {pause} | {rate:.0f} | {small[50]:.1f} / {small[90]:.1f} / {small[99]:.1f} |",
            flush=True,
        )


def main() -> None:
    probes = {"cpu": probe_cpu, "disk": probe_disk}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("probe", choices=probes)
    parser.add_argument("folder", type=Path, help="on the disk to test")
    parser.add_argument("--seconds", type=float, default=10, help="for each figure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        probes[options.probe](Path(folder), options.seconds)


if __name__ == "__main__":
    main()
