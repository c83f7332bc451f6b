#!/usr/bin/env python3
"""Says where a job's time went, from each machine's output of watch.py.

Usage: phases.py START SECONDS FILE...
START is the time that the benchmark printed when the job began, and SECONDS the job's length.
"""

import json
import statistics
import sys
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

# Smaller kinds of task are not a phase.
LEAST_CORE_SECONDS = 5
SECONDS_A_LINE = 10


@dataclass
class Machine:
    name: str
    samples: list[Any]

    def role(self) -> str:
        return next(("+".join(sample["node"]["roles"]) for sample in self.samples if sample["node"]), "store")

    def work(self, kind: str) -> list[tuple[float, float]]:
        """When its tasks of that kind were charged, and with how many core-seconds."""
        totals = [
            (sample["time"], sample["node"]["jobs"].get(kind, {}).get("cpu_seconds", 0))
            for sample in self.samples
            if sample["node"]
        ]
        return [(time, after - before) for (_, before), (time, after) in pairwise(totals) if after > before]

    def growth(self, counter: str, start: float, end: float) -> float:
        within = [sample[counter] for sample in self.samples if start <= sample["time"] <= end]
        return float(within[-1] - within[0]) if within else 0


def load(file: str, start: float, seconds: float) -> Machine:
    samples = [json.loads(line) for line in Path(file).read_text().splitlines() if line.endswith("}")]
    return Machine(file, [{**s, "time": s["time"] - start} for s in samples if -1 <= s["time"] - start <= seconds + 1])


def shares(machines: list[Machine], start: float, end: float) -> str:
    def total(counter: str) -> float:
        return sum(machine.growth(counter, start, end) for machine in machines)

    parts = {
        "computing": total("ours"),
        "network and kernel": total("busy") - total("ours"),
        "disk": total("disk"),
        "stolen": total("stolen"),
        "idle": total("idle"),
    }
    whole = sum(parts.values()) or 1
    moved = f"{total('received') / 1e9:.1f} GB in, {total('sent') / 1e9:.1f} GB out"
    moved += f" in {total('packets') / 1e6:.1f} million packets"
    moved += f"; disks read {total('disk_read') / 1e9:.1f} GB and wrote {total('disk_written') / 1e9:.1f} GB"
    return ", ".join(f"{name} {100 * part / whole:.0f}%" for name, part in parts.items()) + f"; {moved}"


def describe(kind: str, by_role: dict[str, list[Machine]]) -> None:
    work = {machine.name: machine.work(kind) for machines in by_role.values() for machine in machines}
    ends = sorted((charges[-1][0], name) for name, charges in work.items() if charges)
    spent = {name: sum(seconds for _, seconds in work[name]) for _, name in ends}
    if sum(spent.values()) < LEAST_CORE_SECONDS:
        return
    first = min(work[name][0][0] for _, name in ends) - 1
    half, most, last = (ends[round(share * (len(ends) - 1))][0] for share in (0.5, 0.9, 1))
    print(f"\n{kind}: {sum(spent.values()):.0f} core-seconds on {len(ends)} machines, from {first:.0f} s")
    print(f"  half had finished at {half:.0f} s, 90% at {most:.0f} s, and the last at {last:.0f} s")
    for role, machines in by_role.items():
        print(f"  {role} up to the 90%: {shares(machines, first, most)}")
    waits: Counter[str] = Counter()
    for sample in (s for machines in by_role.values() for m in machines for s in m.samples if s["time"] <= most):
        waits.update({at.split()[1]: n for at, n in sample.get("waits", {}).items() if at.split()[0] == kind})
    print("  its tasks: " + ", ".join(f"{at} {100 * n / waits.total():.0f}%" for at, n in waits.most_common(6)))
    usual = statistics.median(spent.values())
    for end, name in ends[-3:]:
        machine = next(m for machines in by_role.values() for m in machines if m.name == name)
        print(f"  {name} at {end:.0f} s, with {spent[name] / usual:.2f} of the usual CPU: {shares([machine], first, end)}")


def main(start: str, seconds: str, *files: str) -> None:
    by_role: dict[str, list[Machine]] = {}
    for file in files:
        machine = load(file, datetime.fromisoformat(start).timestamp(), float(seconds))
        by_role.setdefault(machine.role(), []).append(machine)
    for role, machines in by_role.items():
        print(f"{len(machines)} {role} machines: {shares(machines, 0, float(seconds))}")
        for second in range(0, int(float(seconds)), SECONDS_A_LINE):
            print(f"  from {second} s: {shares(machines, second - 0.5, second + SECONDS_A_LINE + 0.5)}")
    nodes = [s["node"] for machines in by_role.values() for m in machines for s in m.samples if s["node"]]
    for kind in sorted({kind for node in nodes for kind in node["jobs"]}):
        describe(kind, by_role)


if __name__ == "__main__":
    main(*sys.argv[1:])
