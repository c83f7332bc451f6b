#!/usr/bin/env python3
"""Pools the cycles of several runs of `bench rise --list-commits`, since one run's interval is about 25 points wide.

Usage: rises.py [--runs | --slowest] FOLDER, with the reports of rises.sh in it. The interval is drawn as the benchmark draws its own.
"""

import argparse
import collections
import json
import math
import pathlib
import random
import statistics
from typing import Any, NamedTuple

DRAWS = 2000


class Write(NamedTuple):
    millis: float
    cycle: int
    # How much of its window had passed, and how long the commit call took.
    progress: float
    call_millis: float


def writes_in(reports: list[dict[str, Any]], side: str) -> list[Write]:
    """The slowest first."""
    found, earlier_cycles = [], 0
    for trace in (report["trace"] for report in reports):
        calls = {round(start + millis / 1000, 3): millis for start, millis in trace["calls"]}
        for begin, end in trace[side]:
            cycle = earlier_cycles + sum(idle_begin <= begin for idle_begin, _ in trace["idle"]) - 1
            for start, millis in trace["writes"]:
                if begin <= start < end:
                    ends = (round(start + millis / 1000 + near, 3) for near in (0, -0.001, 0.001))
                    call = next((calls[at] for at in ends if at in calls), 0)
                    found.append(Write(millis, cycle, (start - begin) / (end - begin), call))
        earlier_cycles += len(trace["idle"])
    return sorted(found, reverse=True)


def p99(writes: list[Write], sizes: collections.Counter[int], times: collections.Counter[int]) -> float:
    count = sum(sizes[cycle] * drawn for cycle, drawn in times.items())
    slower = count - math.ceil(0.99 * count)
    for write in writes:
        slower -= times[write.cycle]
        if slower < 0:
            return write.millis
    raise ValueError("No writes")


def pooled(reports: list[dict[str, Any]]) -> str:
    sides = [writes_in(reports, side) for side in ("idle", "building")]
    sizes = [collections.Counter(write.cycle for write in side) for side in sides]
    cycles = range(sum(len(report["trace"]["idle"]) for report in reports))

    def both(drawn: list[int]) -> list[float]:
        return [p99(side, size, collections.Counter(drawn)) for side, size in zip(sides, sizes, strict=True)]

    chance = random.Random(1)
    draws = (both(chance.choices(cycles, k=len(cycles))) for _ in range(DRAWS))
    rises = sorted(building / idle - 1 for idle, building in draws)
    idle, building = both(list(cycles))
    low, high = rises[DRAWS // 40], rises[-1 - DRAWS // 40]
    return (
        f"{len(cycles)} cycles, {len(sides[0])} and {len(sides[1])} writes, p99 {idle:.1f} and {building:.1f} ms, "
        f"{building / idle - 1:+.1%} ({low:+.1%} to {high:+.1%})"
    )


def single(report: dict[str, Any]) -> str:
    writes, builds = report["write_ms"], report["builds"]
    return (
        f"{'ok' if report['ok'] else 'WRONG'} {writes['idle']['count']}/{writes['treated']['count']} "
        f"{writes['idle']['p99']:.0f}/{writes['treated']['p99']:.0f} ms "
        "{percent:+.0f} ({low:.0f} to {high:.0f}) ".format(**writes["rise"])
        + f"control {writes['control']['percent']:+.0f} quiet x{builds['times_quiet']:.2f} "
        f"cpu x{builds['cpu_times_quiet']:.2f} cores {builds['cores_used']:.1f}/{builds['quiet_cores_used']:.1f} "
        f"lock {builds['longest_lock_ms']:.0f}"
    )


def slowest(reports: list[dict[str, Any]], side: str) -> str:
    writes = writes_in(reports, side)
    slow = writes[: len(writes) // 50]
    fifths = collections.Counter(int(write.progress * 5) for write in slow)
    return (
        f"{side} p50 {writes[len(writes) // 2].millis:.1f} p90 {writes[len(writes) // 10].millis:.1f}; slowest 2%: "
        f"call {statistics.median(write.call_millis for write in slow):.0f} of {slow[len(slow) // 2].millis:.0f} ms, "
        f"by fifths {[fifths[fifth] for fifth in range(5)]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slowest", action="store_true", help="say where the slowest writes fall")
    parser.add_argument("--runs", action="store_true", help="give each run's own figures")
    parser.add_argument("folder", type=pathlib.Path)
    options = parser.parse_args()
    set_ups = collections.defaultdict(list)
    for path in sorted(options.folder.glob("*.json")):
        if text := path.read_text():
            set_ups[path.name.split(".")[0]].append(json.loads(text))
        else:
            print(f"{path.name} is empty")
    for name, reports in set_ups.items():
        if options.slowest:
            print(name, slowest(reports, "idle"), slowest(reports, "building"), sep="\n ")
        elif options.runs:
            print(name, *map(single, reports), sep="\n ")
        else:
            print(name, pooled(reports))


if __name__ == "__main__":
    main()
