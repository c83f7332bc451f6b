#!/usr/bin/env python3
"""Splits the longest pauses of a traced failover check. Usage: pausewaits.py OUTPUT TRACE HOW_MANY [FIRST]"""
import glob, json, sys, time
epoch = time.time() - time.monotonic()
faults = [json.loads(l) for l in open(sys.argv[1]) if l.startswith('{"kind"')]
print("pauses", *(f"{f['kind'][0]}{f['commits']:.1f}/{f['writers']:.1f}/{f['lookups']:.1f}" for f in faults), "per s", [round(f["commits_per_second"]) for f in faults[::4]])
spans = [(int(f[0]) / 1e9 + epoch, int(f[1]) / 1e9 + epoch, f[3], f[4], n) for n, p in enumerate(glob.glob(sys.argv[2] + "/server*.tsv")) for l in open(p) if len(f := l.split("\t")) == 7]
for fault in sorted(faults, key=lambda f: -max(f["commits"], f["writers"]))[int((sys.argv + [0])[4]):][:int(sys.argv[3])]:
    t = fault["start"]
    near = sorted((a - t, z - t, k, d, n) for a, z, k, d, n in spans if -1 < z - t < 18)
    slots = sorted(s[1] for s in near if s[2] == "slot" and "Committed" in s[3])
    gap, a, z = max((z - a, a, z) for a, z in zip(slots, slots[1:]))
    print(fault["kind"], fault["commits"], f"gap {a:.2f}..{z:.2f}:", *[f"{k if k != 'slot' else d[:6]}@{n}:{s:.2f}+{e - s:.2f}" for s, e, k, d, n in near if a < e <= z and (k in ("fence", "lead") or k in ("look", "slot") and e - s > 0.1)][:9])
    for kind in ("Put", "Get", "List"):
        v = sorted(e - s for s, e, k, d, n in near if k.startswith(kind) and a < s < z and e - s < 6)
        if v: print(f" {kind} {len(v)},{v[len(v) // 2] * 1000:.0f},{v[-1] * 1000:.0f}", end="")
    print()
