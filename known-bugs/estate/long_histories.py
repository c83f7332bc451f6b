"""long_histories.py RESTING BUSY [SNAPSHOTS_OF_THE_BUSY]: a load for one server of 8 GiB, which CI does not run.

Resting sources have 14,400 snapshots each, and one of them commits every 5 s. Each busy one commits every 30 s. Their catalog is then
silent for a minute. Tables are made while their histories are short, and the server must then read each long one once.
"""

import collections
import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import kit
from rig import run
from rig.nodes import wait_for

LONG, BEAT, COMMITS = 14_400, 30, 24


class Catalog:
    """It has each history's text ready, so that it costs the machine little."""

    def __init__(self, site):
        self.versions = kit.versions(site, COMMITS)
        first = self.versions[0]["snapshots"][0]
        self.past = [{**first, "snapshot-id": 1000 + k, "parent-snapshot-id": 999 + k, "sequence-number": 0,
                      "timestamp-ms": first["timestamp-ms"] - (LONG - k) * 30_000} for k in range(LONG)]
        self.texts, self.history, self.version = {}, collections.defaultdict(lambda: 1), collections.defaultdict(int)
        self.unseen, self.lags, self.sent, self.counts = {}, [], {}, collections.Counter()
        self.answers = threading.Event()
        self.answers.set()
        catalog = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self):
                catalog.answers.wait()
                name = "" if "/config" in self.path else self.path.split("?")[0].split("/")[-1]
                version, history = catalog.version[name], catalog.history[name]
                tag = f'"{version}-{history}"'
                same = self.headers["If-None-Match"] == tag
                parts = [] if same else catalog.reply(name, version, history) if name else [b'{"defaults":{},"overrides":{}}']
                self.send_response(304 if same else 200)
                self.send_header("Content-Length", str(sum(map(len, parts))))
                self.send_header("ETag", tag)
                self.end_headers()
                for part in parts:
                    self.wfile.write(part)
                catalog.counts[304 if same else 200] += 1
                catalog.sent[name] = history
                for earlier in range(version + 1):
                    if made := catalog.unseen.pop((name, earlier), None):
                        catalog.lags.append((name[0], time.monotonic() - made))

            def log_message(self, *_):
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (site.folder / "lake.properties").write_text(f"type=rest\nuri=http://127.0.0.1:{server.server_port}\n")

    def reply(self, name, version, history):
        if history not in self.texts:
            past = self.past[-history:]
            log = [{key: each[key] for key in ("snapshot-id", "timestamp-ms")} for each in past]
            self.texts[history] = [json.dumps(each)[:-1].encode() + b"," for each in (past, log)]
        metadata = {**self.versions[version], "table-uuid": kit.uuid_of(name), "metadata-log": []}
        first, *later = metadata.pop("snapshots")
        snapshots, log = [{**first, "parent-snapshot-id": self.past[-1]["snapshot-id"]}, *later], metadata.pop("snapshot-log")
        head = json.dumps({"metadata-location": f"file:///{name}/{version}.metadata.json", "metadata": metadata})[:-2]
        return [f'{head},"snapshots":'.encode(), self.texts[history][0], f'{json.dumps(snapshots)[1:]},"snapshot-log":'.encode(),
                self.texts[history][1], (json.dumps(log)[1:] + "}}").encode()]

    def commit(self, name):
        self.unseen[name, self.version[name] + 1] = time.monotonic()
        self.version[name] += 1


def case(site):
    sizes = [int(each) for each in sys.argv[1:]]
    resting, busy = [f"r{i}" for i in range(sizes[0])], [f"b{i}" for i in range(sizes[1])]
    catalog, start, peak, quiet = Catalog(site), time.monotonic(), [0], threading.Event()
    server = site.node(role="server", heap_mib=8192)
    site.node(role="worker", heap_mib=1024)

    def count_threads():
        while True:
            peak[0] = max(peak[0], kit.threads(server))
            time.sleep(0.1)

    def commit():
        begun = time.monotonic()
        for number in range((COMMITS - 1) * len(busy)):
            if quiet.wait(begun + number * BEAT / len(busy) - time.monotonic()):
                return
            catalog.commit(busy[number % len(busy)])
            if number % max(1, len(busy) * 5 // BEAT) == 0:
                catalog.commit(resting[number * 7919 % len(resting)])

    def phase(label, work):
        begun, cpu, peak[0] = time.monotonic(), kit.cpu_seconds(server), 0
        catalog.lags.clear()
        catalog.counts.clear()
        work()
        seconds = time.monotonic() - begun
        lags = {kind: sorted(lag for letter, lag in catalog.lags if letter == kind[0]) for kind in ("busy", "resting")}
        shown = {kind: (len(each), round(each[len(each) // 2], 1), round(each[-1], 1)) for kind, each in lags.items() if each}
        oldest = max([time.monotonic() - made for made in list(catalog.unseen.values())], default=0)
        print(f"{time.monotonic() - start:5.0f} s, {label}: {seconds:.0f} s, {max(0, kit.cpu_seconds(server) - cpu) / seconds:.1f} cores, "
              f"{peak[0]} threads at most, replies {dict(catalog.counts)}, commits seen (count, median s, longest s) {shown}, "
              f"oldest unseen {oldest:.1f} s, {len(kit.open_tables(server))} open, {kit.live_mib(server)} MiB live", flush=True)
        return peak[0], max([oldest, *(lag for _, lag in catalog.lags)])

    def make_resting():
        kit.each(lambda name: kit.follow(server, name), resting)
        time.sleep(12)  # A new table may have no metrics for ten seconds.
        wait_for("the tables to rest", lambda: time.sleep(1) or len(kit.open_tables(server)) < 9, 1200)

    def restart():
        server.stop()
        catalog.sent.clear()
        server.start()
        wait_for("a look at each source", lambda: time.sleep(1) or all(name in catalog.sent for name in resting), 1800)

    def lengthen():
        catalog.history.update(dict.fromkeys(resting, LONG))
        wait_for("the long histories", lambda: time.sleep(1) or all(catalog.sent[name] == LONG for name in resting), 1800)

    def make_busy():
        catalog.history.update(dict.fromkeys(busy, sizes[2] if len(sizes) > 2 else 120))
        kit.each(lambda name: kit.follow(server, name), busy)
        threading.Thread(target=commit, daemon=True).start()
        time.sleep(2 * BEAT)

    threading.Thread(target=count_threads, daemon=True).start()
    phases = [phase("following", make_resting), phase("restart", restart), phase("reading each history", lengthen),
              phase("turning busy", make_busy), steady := phase("steady", lambda: time.sleep(90))]
    catalog.answers.clear()
    phases.append(phase("silent", lambda: time.sleep(60)))
    catalog.answers.set()
    phases += [phase("back", lambda: time.sleep(45)), again := phase("steady again", lambda: time.sleep(45))]
    quiet.set()
    changed = [name for name in resting + busy if catalog.version[name]]
    counts = kit.each(lambda name: len(server.insist("GET", f"/v1/tables/{name}/rows", timeout=60)["rows"]), changed)
    right = sum(count == catalog.version[name] + 1 for name, count in zip(changed, counts, strict=True))
    threads, lag = max(each[0] for each in phases), max(steady[1], again[1])
    return threads < 1000 and lag <= BEAT + 1 and right == len(changed), (
        f"{threads} threads at most. The longest wait for a look at a commit was {lag:.1f} s. {right} of {len(changed)} tables had their rows")


run(case)
