"""Starts the benchmark's load, watches the faults, and reports."""

import contextlib
import json
import os
import subprocess
import threading
import time
from argparse import Namespace
from pathlib import Path

from ..load.api import Api, peek
from ..record import Json, Recorder, add_fault, read_calls, read_faults
from .local import local_cluster
from .pauses import misses, pauses
from .schedule import FAULT_SECONDS, PERIOD_SECONDS
from .watch import KEY, Watch

_STANDARD_COMMITS_PER_SECOND = 200 / 30
_WARM_SECONDS = 30
# A turn passes with no fault if it falls between two builds.
_SPARE_TURNS = 4
# While its own heap grows on a virtual machine, the benchmark stops for seconds and cannot make the load.
_BENCH_HEAP = {"TIDEMARK_JAVA_OPTS": "-Xms8g -XX:SoftMaxHeapSize=6g -XX:+AlwaysPreTouch"}


def failover(folder: Path, options: Namespace) -> bool:
    """Returns whether the promise held."""
    cluster = local_cluster(options.program, folder / "cluster", options.store, options.slow_upload_store)
    with contextlib.nullcontext((options.url, options.data)) if options.url else cluster as (servers, data):
        report = _record(folder, servers, data, options)
    results = pauses(read_calls(folder), read_faults(folder))
    missed = misses(results, options.faults, options.rate * _STANDARD_COMMITS_PER_SECOND)
    if not report.get("ok"):
        missed.append(f"the benchmark failed: see {folder}/bench.json and bench.log")
    print(*map(json.dumps, results), *(f"MISSED: {miss}" for miss in missed), sep="\n")
    worst = {
        kind: {
            what: max((result[what] for result in results if result["kind"] == kind), default=None)
            for what in ("commits", "writers", "lookups")
        }
        for kind in FAULT_SECONDS
    }
    print(
        json.dumps({"passed": not missed, "faults": len(results), "longest_pause_seconds": worst} | _latencies(report))
    )
    return not missed


def _latencies(report: Json) -> Json:
    """The benchmark's own clients also call the harmed server, and include their wait for it."""
    return {
        name: latency
        for window in report.get("windows", [])
        for name, latency in [("write_ms", window["commit_ms"]["write"]), ("key_lookup_ms", window["lookups"][0]["ms"])]
    }


def _record(folder: Path, servers: list[str], data: str, options: Namespace) -> Json:
    """Returns the benchmark's report."""
    turn_count = len(FAULT_SECONDS) * options.faults + _SPARE_TURNS
    command = [str(options.program), "bench", "lookup", f"--url={','.join(servers)}", f"--data={data}"]
    command += [f"--rate={options.rate}", f"--seed={options.seed}", f"--warm-seconds={_WARM_SECONDS}"]
    command += [f"--lookup-seconds={(turn_count + 1) * PERIOD_SECONDS}", *options.bench]
    recorder = Recorder(folder)
    older = peek(f"{servers[0]}/v1/tables").get("tables", [])
    with open(folder / "bench.json", "wb") as report, open(folder / "bench.log", "wb") as log:
        bench = subprocess.Popen(command, stdout=report, stderr=log, env=_BENCH_HEAP | os.environ)
    try:
        while not (table := _indexed_table(servers[0], older)):
            if bench.poll() is not None:
                raise SystemExit(f"Cannot start the load. See {log.name}.")
            time.sleep(1)
        time.sleep(_WARM_SECONDS)
        for fault in Watch(Api(recorder, [KEY]), servers, table).run(turn_count):
            add_fault(folder, fault)
        bench.wait()
    finally:
        bench.terminate()
        for thread in threading.enumerate():
            if thread is not threading.current_thread() and not thread.daemon:
                thread.join()
        recorder.close()
    return dict(json.loads(("{}\n" + (folder / "bench.json").read_text()).splitlines()[-1]))


def _indexed_table(server: str, older: list[str]) -> Json | None:
    """The benchmark's table, once its two indexes are ready and its lookups begin."""
    for name in set(peek(f"{server}/v1/tables").get("tables", [])) - set(older):
        table = peek(f"{server}/v1/tables/{name}")
        if [index["state"] for index in table.get("indexes", [])] == ["ready", "ready"]:
            return table
    return None
