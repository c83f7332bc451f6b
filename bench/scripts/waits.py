#!/usr/bin/env python3
"""Splits traced writes into their steps. Usage: waits.py steps|requests|load TRACE..."""
import bisect, collections, glob, os, re, statistics as st, sys
from typing import NamedTuple

class S(NamedTuple):
    a: float; z: float; thread: int; kind: str; detail: str; x: int; y: int; role: str
    @property
    def ms(self): return self.z - self.a

class Set:
    def __init__(self, spans):
        self.s = sorted(spans); self.starts = [s.a for s in self.s]; self.long = max((s.ms for s in self.s), default=0)
    def meet(self, a, z):
        return [s for s in self.s[bisect.bisect(self.starts, a - self.long):bisect.bisect(self.starts, z)] if s.z > a]
    def cover(self, a, z, test=lambda s: True):
        total, at = 0, a
        for s in filter(test, self.meet(a, z)):
            total += max(0, min(s.z, z) - max(s.a, at)); at = max(at, min(s.z, z))
        return total

spans = []
for folder in sys.argv[2:]:
    for path in glob.glob(folder + "/*.tsv"):
        role = os.path.basename(path).split(".")[0]
        for line in open(path):
            f = line.rstrip("\n").split("\t")
            if len(f) == 7: spans.append(S(int(f[0]) / 1e6, int(f[1]) / 1e6, int(f[2]), f[3], f[4], int(f[5]), int(f[6]), role))
def of(test): return Set(filter(test, spans))
def kind(*k): return of(lambda s: s.kind in k)
def q(v, p): return sorted(v)[min(len(v) - 1, int(len(v) * p))] if v else 0
def request(s): return s.kind[0].isupper()
writes, gc = kind("write"), kind("gc")
sides = {side: Set(w for w in kind(side).s if writes.meet(w.a, w.z)) for side in ("idle", "building", "job")}
sides = {k: v for k, v in sides.items() if v.s}
def side_of(s): return next((k for k, v in sides.items() if v.meet(s.a, s.a + 1e-6)), None)
own, server, worker = (of(lambda s: s.role == r and request(s)) for r in ("bench", "server", "worker"))
steps, locked = kind("upload", "call"), kind("locked")
big = Set(s for s in worker.s if s.x > 1 << 20 and s.kind != "GetObject")

def split(w):
    up, call = ([s for s in steps.meet(w.a, w.z) if s.thread == w.thread and s.kind == k and s.a >= w.a][-1] for k in ("upload", "call"))
    mine = lambda s: s.thread == w.thread
    d = dict(all=w.ms, late=up.a - w.a, up=up.ms, cpu=(up.x + call.x) / 1e6, runq=(up.y + call.y) / 1e6, upS=own.cover(up.a, up.z, mine), call=call.ms)
    if lock := [s for s in locked.meet(call.a, call.z) if mine(s)]:
        d |= dict(lock=lock[-1].a - call.a, callS=own.cover(lock[-1].a, call.z), n=len(own.meet(lock[-1].a, call.z)))
    else:
        d |= dict(callS=server.cover(call.a, call.z, lambda s: "ping" not in s.detail), unaw=100 * (w.detail == "unaware"))
    return d | dict(gc=gc.cover(w.a, w.z), wrk=worker.cover(w.a, w.z), big=big.cover(w.a, w.z))

mode = sys.argv[1].split(",")
if "steps" in mode:
    for side in sides:
        ws = sorted((w for w in writes.s if side_of(w) == side), key=lambda w: -w.ms)
        ds = [split(w) for w in ws]
        if side != "building": print(" ".join(ds[0]))
        for name, part in ((f"{side[0]}{len(ds)}", ds), ("top3%", ds[:max(1, len(ds) // 33)])):
            print(name, *(f"{st.mean(d[k] for d in part):.{int(st.mean(d[k] for d in part) < 10)}f}" for k in ds[0]), *([f"p99={ws[len(ws) // 100].ms:.0f}"] if part is ds else []))
if "requests" in mode:
    groups = collections.defaultdict(list)
    for s in own.s + [s for s in server.s if "/log/" in s.detail]:
        if s.kind == "PutObject" and (side := side_of(s)) and s.x < 1 << 20:
            beside = worker.meet(s.a - 0.5, s.a + 0.5)
            what = "gc" if gc.meet(s.a, s.a + 1) else "big" if big.meet(s.a - 0.5, s.a + 0.5) else "put" if any(b.kind != "GetObject" for b in beside) else "get" if beside else "-"
            groups[side[0], what].append(s.ms)
    print("puts", *(f"{k[0]}:{k[1]} {len(v)}/{q(v, .5):.1f}/{st.mean(v):.1f}/{q(v, .99):.0f}" for k, v in sorted(groups.items())))
if "load" in mode or "cores" in mode:
    for side, windows in sides.items():
        seconds = sum(w.ms for w in windows.s) / 1000
        groups = collections.defaultdict(list)
        for s in spans:
            if (request(s) or s.kind == "gc") and side_of(s) == side:
                groups[s.role[0] + ("Ping" if "ping" in s.detail else s.kind[:4])].append(s)
        if "load" in mode: print(side[0], f"{seconds / len(windows.s):.1f}s", *(f"{k} {len(v) / seconds:.1f},{sum(s.x for s in v) / seconds / 1e6:.0f},{st.mean(s.ms for s in v):.1f}" for k, v in sorted(groups.items()) if sum(s.ms for s in v) > 4 * seconds and k[1:] not in ("DPUT", "DGET", "DREA", "DSTA", "DLIS", "DUPL")))
        if cores := os.environ.get("CORES"):
            ticks = kind("ticks").s
            pairs = [(a, b) for a, b in zip(ticks, ticks[1:]) if side_of(a) == side == side_of(b) and b.a - a.a < 2000]
            def share(cs, i): return sum(int(b.detail.split(",")[c].split(":")[i]) - int(a.detail.split(",")[c].split(":")[i]) for a, b in pairs for c in cs) * 1000 / len(cs) / sum(b.a - a.a for a, b in pairs)
            print(" cpu", *(f"{share(cs, 0):.0f}/{share(cs, 1):.0f}" for cs in (range(int(g.split("-")[0]), int(g.split("-")[-1]) + 1) for g in cores.split())))
if "log" in mode:
    for side, windows in sides.items():
        seconds = sum(w.ms for w in windows.s) / 1000
        for k in ("slot", "submit"):
            groups = collections.defaultdict(list)
            for s in kind(k).s:
                if side_of(s) == side and (k == "slot" or s.x == 0):
                    groups[("commit" if "Committed" in s.detail else s.detail[:14])].append(s.ms)
            print(side[0], k, *(f"{n} {len(v) / seconds:.1f}/s,{st.mean(v):.0f}" for n, v in sorted(groups.items(), key=lambda g: -len(g[1]))[:4]))
