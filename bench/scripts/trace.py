#!/usr/bin/env python3
"""Throw-away: runs a benchmark with the trace on, and says where its job's time went. Usage: trace.py LEVEL FLAGS BENCH_ARGS..."""
import collections, json, os, subprocess, sys, time, glob
level, flags = int(sys.argv[1]), sys.argv[2]
trace = os.environ.get("TM_TRACE", "/dev/shm/trace.txt")
open(trace, "w").close()
open(trace + ".flags", "w").write(flags)
out, err = open(trace + ".out", "w"), open(trace + ".err", "w")
p = subprocess.Popen(["bin/tidemark", "bench", *sys.argv[3:]], stdout=out, stderr=err, env={**os.environ, "TM_TRACE": trace, "TM_FLAGS": flags})
def stat(f):
    try:
        s = open(f).read()
    except OSError:
        return "", 0, 0
    r = s[s.rindex(")") + 2:].split()
    return s[s.index("(") + 1:s.rindex(")")], int(r[11]) / 100, int(r[12]) / 100
def children():
    found = {str(p.pid): "b"}
    for f in glob.glob(f"/proc/{p.pid}/task/*/children"):
        try:
            for c in open(f).read().split():
                cmd = open(f"/proc/{c}/cmdline").read()
                found[c] = "w" if "worker-" in cmd else "s" if "server-" in cmd else "m"
        except OSError:
            pass
    return found
samples, last, total, procs, special, n = [], {}, collections.Counter(), {}, {}, 0
def add(key, who, value):
    total[who] += max(0, value - last.get(key, 0)); last[key] = max(value, last.get(key, 0))
while p.poll() is None:
    if n % 8 == 0:
        procs = children()
        special = {}
        for pid, who in procs.items():
            if who in "ws":
                for f in glob.glob(f"/proc/{pid}/task/*/stat"):
                    name = stat(f)[0]
                    kind = "jit" if name[:2] in ("C1", "C2") else "gc" if name.startswith(("GC ", "ZW", "VM Thr")) else "lead" if "lead" in name else None
                    if kind:
                        special[f] = who + kind
    n += 1
    for pid, who in procs.items():
        _, u, s = stat(f"/proc/{pid}/stat")
        add(pid, who, u + s); add(pid + "s", who + "sys", s)
    for f, who in special.items():
        _, u, s = stat(f); add(f, who, u + s)
    total["steal"] = int(open("/proc/stat").readline().split()[8]) / 100
    samples.append((time.time() * 1000, dict(total)))
    time.sleep(0.2)
def at(t, k):
    for (a, x), (b, y) in zip(samples, samples[1:]):
        if b >= t:
            return x.get(k, 0) + (y.get(k, 0) - x.get(k, 0)) * (t - a) / (b - a)
    return samples[-1][1].get(k, 0)
ev = [l.split() for l in open(trace)]
ev = [(int(e[0]), *e[1:]) for e in ev]
try:
    report = json.loads(open(trace + ".out").read().splitlines()[-1])
except Exception:
    print("FAILED", open(trace + ".err").read()[-600:]); sys.exit(1)
for i, begin in enumerate(e for e in ev if e[1] == "begin"):
    t0 = begin[0]; t1 = next(e[0] for e in ev if e[1] == "end" and e[0] > t0)
    s = lambda t: f"{(t - t0) / 1000:.1f}"
    extra = ""
    if "runs" in report:
        r = report["runs"][i]; w = r["commits"]["during_job_ms"]["write"]
        extra = f"w{w['p50']:.0f}/{w['p99']:.0f} 503:" + ",".join(f"{k}{v}" for k, v in collections.Counter(e[3][0] + e[6].split("/")[-2][:4] for e in ev if e[1] == "req" and e[4] == "503" and t0 <= e[0] <= t1).most_common(3))
    print(f"#{flags.split(chr(47))[i]} {begin[2]} {s(t1)}s ok={report.get('ok')} {extra}", *(f"{k}{at(t1, k) - at(t0, k):.0f}" for k in "w s b m steal".split()))
    if "runs" not in report: print(*(l[10:].strip() for l in open(trace + ".err") if "Imported" in l))
    if level < 1: continue
    kinds = collections.defaultdict(list)
    for e in ev:
        if e[1] == "task" and t0 + (2000 if begin[2] == "IMPORT" and e[2] == "MergeRange" else 0) <= int(e[3]) <= t1:
            kinds[e[2]].append((int(e[3]), e[0]))
    print(*(f"{k[:12]}{k[-2:] if '.' in k[12:] else ''}x{len(v)} {s(min(a for a, b in v))}-{s(v[len(v) // 2][1])}-{s(v[-1][1])}={sum(b - a for a, b in v) / 1000:.0f};" for k, v in kinds.items() if level > 1 and "runs" not in report or "." not in k))
    if level < 2: continue
    secs = range(t0, t1, 1000)
    for k in "wsbm":
        print(k, *(f"{at(t + 1000, k) - at(t, k):.0f}" for t in secs))
    def per(kind, f):
        return (f([e for e in ev if e[1] == kind and t <= e[0] < t + 1000]) for t in secs)
    print("lim", *per("limit", lambda es: f"{sum(min(999, int(e[2])) for e in es) / len(es):.0f}/{sum(int(e[3]) for e in es) / len(es):.0f}" if es else "-"))
    if "runs" in report:
        print("req", *per("req", lambda es: f"{len(es)}/{sum(e[0] - int(e[2]) for e in es) / max(1, len(es)):.0f}"))
    else:
        print("stop", *per("stop", lambda es: f"{100 * float(es[-1][2]):.0f}" if es else "-"))
