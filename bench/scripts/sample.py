#!/usr/bin/env python3
"""Notes each core's ticks and MinIO's collections (GODEBUG=gctrace=1) beside a trace. Usage: sample.py TRACE WORK"""
import glob, re, sys, time
out = open(sys.argv[1] + "/machine.0.tsv", "w", buffering=1)
log, n = None, 0
while True:
    time.sleep(0.005)
    n += 1
    now = time.monotonic_ns()
    if n % 40 == 0:
        ticks = [l.split()[1:9] for l in open("/proc/stat") if re.match(r"cpu\d", l)]
        print(now, now, 0, "ticks", ",".join(f"{sum(map(int, t[:3] + t[5:7]))}:{t[7]}" for t in ticks), 0, 0, sep="\t", file=out)
        if not log and (found := glob.glob(sys.argv[2] + "/*/minio/minio.log")):
            log = open(found[0]); log.read()
    for line in log.readlines() if log else []:
        if m := re.search(r"([\d.]+)\+([\d.]+)\+([\d.]+) ms clock.*->(\d+) MB,", line):
            print(now - int(1e6 * (2 + sum(map(float, m.groups()[:3])))), now - 2000000, 0, "gc", "", m[4], 0, sep="\t", file=out)
