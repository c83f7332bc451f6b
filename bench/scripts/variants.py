#!/usr/bin/env python3
"""Compares the variants that builds took by turns. Usage: variants.py table|beside TRACE..."""
import collections, os, re, runpy, statistics as st, sys
wanted, groups, times, loads, besides = sys.argv[1], collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(collections.Counter), collections.defaultdict(list)
for folder in sys.argv[2:]:
    sys.argv = ["", "none", folder]
    w = runpy.run_path(os.path.dirname(__file__) + "/waits.py")
    windows = w["sides"]["idle"].s + w["sides"]["building"].s[1:]
    for window in windows:
        name = window.detail or "i"
        times[name].append(window.ms / (window.x or 1e6) * 1e4)
        loads[name].update(s=window.ms / 1000, gc=len(w["gc"].meet(window.a, window.z)), get=sum(s.kind == "GetObject" for s in w["worker"].meet(window.a, window.z)))
        for x in w["writes"].meet(window.a, window.z):
            if x.a >= window.a:
                d = w["split"](x) | {"at": (x.a - window.a) / window.ms * 100}
                groups[name].append(d)
                c = collections.Counter()
                for s in w["server"].meet(x.a, x.z) + w["worker"].meet(x.a, x.z):
                    c[s.role[0] + s.kind[:3] + ("ping" if "ping" in s.detail else "log" if "/log/" in s.detail else s.detail.split(".")[-1][-5:] if "." in s.detail else "")] += min(s.z, x.z) - max(s.a, x.a)
                d["beside"] = c
for name, ds in sorted(groups.items()):
    ds.sort(key=lambda d: -d["all"]); top = ds[:max(1, len(ds) // 33)]; load = loads[name]
    if wanted == "table":
        print(name, f"n{len(ds)} t{st.median(times[name]):.2f} gc{load['gc'] / load['s']:.1f} get{load['get'] / load['s']:.0f} |", *(f"{ds[int(len(ds) * p)]['all']:.0f}" for p in (.5, .1, .03, .01)), "|", *(f"{k}{st.mean(d[k] for d in top):.0f}" for k in ("all", "cpu", "upS", "callS", "gc", "big")))
    else:
        c = sum((d["beside"] for d in top), collections.Counter())
        print(name, [sum(int(d["at"] / 20) == f for d in top) for f in range(5)], *(f"{k}:{v / len(top):.0f}" for k, v in c.most_common(5)))
