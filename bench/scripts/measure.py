#!/usr/bin/env python3
"""Throw-away: the measurements for the release's performance pages, each as one short line. Usage: measure.py NAME [ARG]..."""
import glob, json, os, re, shlex, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
SMALL = int(os.environ.get("SMALL", "1"))
D = os.environ.get("WORK", "/dev/shm/m")
DISK = os.environ.get("DISK", "/var/tmp")
os.makedirs(D + "/run", exist_ok=True)

def sh(command, heap="3g", limit=800):
    if SMALL > 1:
        command = re.sub(r"taskset -c \S+|--(server-|minio-)?cpus \S+", "", command)
        command = re.sub(r"heap-mib \d+", "heap-mib 900", command); heap = "1g"
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        subprocess.run(["timeout", str(limit), "bash", "-c", command], stdout=out, stderr=err, env={**os.environ, "TIDEMARK_JAVA_OPTS": "-Xmx" + heap})
        out.seek(0); err.seek(0)
        lines, log = out.read().splitlines(), err.read()
    try:
        return json.loads(lines[-1]), log
    except Exception:
        return None, log

def line(name, command, show, **options):
    r, log = sh(command, **options)
    try:
        text = show(r, log) + ("" if r.get("ok", True) else " NOT OK " + " ".join(re.findall("FAULT.*", log))[:200])
    except Exception as e:
        text = f"FAILED {e!r:.40} " + " ".join(re.findall(r"in ([\d.]+) s:", log)) + " " + log[-160:]
    print(name, text, flush=True)

def together(*steps):
    with ThreadPoolExecutor(9) as pool:
        list(pool.map(lambda step: step(), steps))

B = "bin/tidemark bench"
def table(rows): return f"--rows {rows // SMALL} --seed 60411 --data {D}/data"
DUCK = f"--rows {100_000_000 // SMALL} --rows-per-file {10_000_000 // SMALL} --seed 60412"

def prepare():
    sh(f"python3 -m venv {D}/py && {D}/py/bin/pip install -q duckdb pyarrow") if SMALL == 1 else None
    for t in (table(900_000_000), table(200_000_000), table(20_000_000), f"{DUCK} --data {D}/own"):
        sh(f"{B} generate {t}", heap="16g")
    print(sh(f"{D}/py/bin/python bench/scripts/rewrite.py pyarrow {D}/own {D}/stock && rm -r {D}/own")[1][-300:])

def spot():
    line("spot", f"taskset -c 26-27 {B} spot --quiet --store-delay {table(900_000_000)} --dir {D}/run --workers 6 --slots 2 --cpus 28-31 --server-cpus 26-27 --server-heap-mib 2000 --worker-heap-mib 3000",
         lambda r, log: " ".join(f"{b['loss']}x{b['lost']} {b['seconds']:.1f}" for b in r["builds"]) + " " + " ".join(re.findall("Froze.*", log)), limit=810)

def scaling():
    for _ in range(3 if SMALL == 1 else 1):
        for workers, cpus in ((1, "0-3"), (5, "0-3/4-7/8-11/12-15/16-19")):
            line(f"c{4 * workers}", f"taskset -c 24-25 {B} build --quiet --together {table(200_000_000)} --dir {D}/run --repeats 2 --checks 20 --workers {workers} --slots 4 --cpus {cpus} --server-cpus 20-23 --server-heap-mib 3000 --worker-heap-mib 5000",
                 lambda r, _: " ".join(f"{b['seconds']:.1f}" for b in r["builds"]))

def rows(name, cpus, flags):
    def show(r, _):
        by = {}
        for b in r["builds"]: by.setdefault(b["built"][0], []).append(b)
        return " ".join(",".join(f"{1e9 / b['rows_per_core_second']:.0f}" for b in v) + f"/{v[0]['index_bytes_per_row']:.1f}" for v in by.values())
    line(name, f"taskset -c {cpus} {B} build --quiet {flags} {table(20_000_000)} --dir {D}/run --index key,postcode,covering_key,covering_postcode --warmups 1 --repeats 3 --checks 20 --server-heap-mib 2000 --worker-heap-mib 5000", show)

def duck():
    for _ in range(3 if SMALL == 1 else 1):
        line("ours", f"taskset -c 0-7 {B} build --quiet --together {DUCK} --data {D}/stock --dir {D}/run --checks 20 --server-heap-mib 2000 --worker-heap-mib 8000", lambda r, _: f"{r['import_seconds']:.1f}+{r['builds'][0]['seconds']:.1f}")
        line("duck", f"TMPDIR={D}/run taskset -c 0-7 {D}/py/bin/python bench/scripts/peers.py --repeats 1 {D}/stock/narrow-*", lambda r, _: "+".join(map(str, r["duckdb"].values())))
    print(*(os.path.basename(f)[:-10] for f in glob.glob(f"{D}/py/lib/*/site-packages/duckdb-*")))

def files(cpus, count, flags):
    middle = lambda v: f"{sorted(v)[len(v) // 2]:.0f}({v[0]:.0f})" if v else "-"
    line(f"f{count // 1000}k{flags}", f"taskset -c {cpus} {B} files --files {count // SMALL} {flags} --servers 2 --server-heap-mib 4096 --worker-heap-mib 3000 --dir {DISK}",
         lambda r, _: f"h{(r['heap_bytes'] - r['empty_heap_bytes']) / 1e6:.0f} " + " ".join(f"{k[:5]}{r[k + '_seconds']:.1f}" for k in ("take_in", "build", "takeover", "restart")) + f" plan{middle(r['plan_ms'])} clean{middle(r['clean_ms'])} w{len(r['wrong'])}", limit=400)

def tables():
    line("tables", f"taskset -c 16-19 {B} tables --servers 2 --tables {5000 // min(SMALL, 200)} --seconds {max(2, 60 // SMALL)} --server-heap-mib 3000 --worker-heap-mib 2000 --dir {DISK}",
         lambda r, _: f"busy{r['busy_tables']} w{len(r['wrong'])} " + "; ".join(f"{p['cores']:.2f} {p['catalog_requests_per_second']:.0f} {p['busy_indexed_ms']['p99'] / 1e3:.1f} {p['any_indexed_ms']['max'] / 1e3:.1f}" for p in map(r.get, ("idle", "starting", "busy", "after_kill"))), limit=530)

def lanes():
    def others():
        scaling()
        together(duck, tables, lambda: (rows("ns", "8-11", ""), rows("nsfar", "8-11", "--store-delay"), files("8-11", 100_000, "--own")), lambda: (files("12-15", 100_000, ""), files("12-15", 1_000_000, "")))
    together(spot, others)
    subprocess.run(["rm", "-rf", D])

def lookups():
    _, log = r, log = sh(f"bench/scripts/lookups.sh fresh --seed {int(time.time()) % 100000}")
    print(r and r["ok"], *(l[10:].strip() for l in log[log.find("Timing lookups"):].splitlines()), sep="\n")

def narrow(name, home, flags=""):
    def show(r, _):
        b, idle, busy = r["builds"][0], r["commit_ms"]["idle"]["write"], r["commit_ms"]["building"]["write"]
        return f"{r['import_seconds']:.2f}+{b['seconds']:.2f} cpu{b['usage']['core_seconds']:.0f} idle {idle['p50']:.0f}/{idle['max']:.0f} building {busy['p50']:.0f}/{busy['max']:.0f} of {busy['count']} {r['checked']}"[:230]
    line(f"narrow {name}", f"cd {home}; {B} build --minio --together --rows {200_000_000 // SMALL} --seed 60421 --workers 2 --cpus 0-15 --minio-cpus 16-23 --server-heap-mib 6000 --worker-heap-mib 10000 --dir {D}/run --data {D}/data-{name} {flags}", show, heap="12g", limit=150)

def customer(name, home, seed, flags=""):
    def one(r):
        if r.get("error"): return f"\n {r['way']} {r['error'][:200]}"
        c, j = r["commits"], r["job"]
        w, a = c["during_job_ms"]["write"], c["when_ready_ms"]["write"]
        return (f"\n {r['way']} {j['seconds']:.1f} in{r['take_in']['seconds']:.1f} cpu{j['nodes']['core_seconds']:.0f} read{j['percent_read']:.2f} lock{r['longest_lock_ms']:.0f} commits{c['passed']}/{c['due']} w{w['p50']:.0f}/{w['p99']:.0f}n{w['count']} after{a['p50']:.0f}/{a['p99']:.0f} "
            + " ".join(f"{k['first_ms']:.0f},{k['later_ms']['p50']:.0f}/{k['later_ms']['p99']:.0f}n{k['later_ms']['count']}" for k in r["lookups"])
            + f" answers{r['checked']['answers']} faults{r['checked']['faults']} verified{[v.get('exact', v.get('ok')) for v in r['verified']]} {r['missed']}")
    size = "--files 720" if SMALL == 1 else "--files 2 --rows-per-file 5000 --rows-per-commit 100 --rate 0.2 --prefix-reads 500"
    line(f"customer {name}", f"cd {home}; {B} customer {size} --seed {seed} --workers 2 --cpus 0-17 --minio-cpus 18-23 --server-heap-mib 8000 --worker-heap-mib 12000 --dir {D}/run --load ingest --lookup-seconds 8 {flags}", lambda r, _: "".join(map(one, r["runs"])), heap="12g", limit=300)

if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
