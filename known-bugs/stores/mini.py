"""Real nodes on a folder store, on loopback. TIDEMARK_ROOT names another checkout or release."""
import http.client, io, json, os, random, shutil, signal, socket, subprocess, sys, tempfile, time, traceback
from pathlib import Path
import pyarrow.parquet as pq

CONTROL = "--control" in sys.argv
ROOT = Path(os.environ.get("TIDEMARK_ROOT", ".")).resolve()
PARQUET = "application/vnd.apache.parquet"
FAKETIME = next(iter(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), None)
started = []


class Node:
    def __init__(self, folder, role="both", options=(), java="-Xmx1g", env=None, root=None, store=None):
        for self.port in random.sample(range(23500, 24000), 100):
            with socket.socket() as s:
                try:
                    s.bind(("127.0.0.1", self.port))
                    break
                except OSError:
                    pass
        self.url, self.log = f"http://127.0.0.1:{self.port}", folder / f"{self.port}.log"
        self.command = [Path(root or ROOT) / "bin/tidemark", "node", f"--role={role}", f"--store={store or folder / "store"}", f"--allow={folder}",
                        f"--listen=127.0.0.1:{self.port}", *options]
        self.env = os.environ | {"TIDEMARK_JAVA_OPTS": java, "AWS_EC2_METADATA_DISABLED": "true"} | (env or {})
        if not store and not (folder / "store").exists():
            subprocess.run([self.command[0], "init", folder / "store"], capture_output=True)
        self.start()

    def start(self):
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(self.command, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        started.append(self.process)

    def ready(self):
        for _ in range(400):
            assert self.process.poll() is None, self.log.read_text()[-600:]
            status, _, headers = self.call("GET", "/health")
            if status == 200:
                assert headers.get("tidemark-pid", str(self.process.pid)) == str(self.process.pid), "not our server"
                return self
            time.sleep(0.2)
        raise AssertionError("the node did not start")

    def call(self, method, path, body=None, headers=None, timeout=120):
        """The status is 0 if there was no complete reply."""
        c, headers = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout), dict(headers or {})
        try:
            if body is not None and not isinstance(body, bytes):
                body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
            c.request(method, path, body, headers)
            r = c.getresponse()
            data = r.read()
            if "application/json" in r.getheader("Content-Type", ""):
                data = json.loads(data)
            return r.status, data, {k.lower(): v for k, v in r.getheaders()}
        except (OSError, http.client.HTTPException) as e:
            return 0, {"error": repr(e)}, {}
        finally:
            c.close()

    def ok(self, *request, **more):
        for _ in range(40):
            status, body, _ = self.call(*request, **more)
            if status != 503:
                break
            time.sleep(0.3)
        assert status == 200, (request[:2], status, body)
        return body

    def part(self, T, rows, kind="rows", **parquet):
        data = io.BytesIO()
        pq.write_table(rows, data, **parquet)
        return self.ok("POST", f"{T}/parts?kind={kind}", data.getvalue(), {"Content-Type": PARQUET})["part"]

    def write(self, T, rows, kind="rows", request_id=None, **parquet):
        return self.ok("POST", T + "/commits", {"request_id": request_id or str(random.random()), "parts": [self.part(T, rows, kind, **parquet)]})

    def index(self, T, name, **spec):
        self.ok("POST", T + "/indexes", {"name": name, **spec})
        while (index := self.ok("GET", f"{T}/indexes/{name}?wait_ms=1000"))["state"] == "building":
            pass
        assert index["state"] == "ready", index


def run(case, parent=None):
    """`case(folder)` returns whether the bug showed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder, status = Path(tempfile.mkdtemp(prefix="tidemark-stores-", dir=parent)), 2
    try:
        status = int(bool(case(folder)))
        print("BUG" if status else "right")
    except Exception:
        traceback.print_exc()
    finally:
        for process in started:
            process.kill()
            process.wait()
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(status)
