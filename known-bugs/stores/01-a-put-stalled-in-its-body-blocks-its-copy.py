"""On MinIO, ONE put of a log slot stalls for 4 s between its headers and its body. Every other request is served at once.
--control: the same put stalls for as long before its headers. --reply: its reply does."""
import re, threading, time
import boto3, pyarrow as pa
import mini
from mini import *
STALL = 4
def listener():
    for port in random.sample(range(23500, 24000), 100):
        s = socket.socket()
        try: s.bind(("127.0.0.1", port)); return s, port
        except OSError: s.close()
def case(folder):
    s, minio = listener(); s.close()
    started.append(subprocess.Popen([Path(".tools/minio/bin/minio").resolve(), "server", "--quiet", "--address", f"127.0.0.1:{minio}", folder / "minio"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        env=os.environ | {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "tester-secret", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}))
    time.sleep(3); assert started[0].poll() is None
    boto3.client("s3", endpoint_url=f"http://127.0.0.1:{minio}", aws_access_key_id="tester", aws_secret_access_key="tester-secret", region_name="us-east-1").create_bucket(Bucket="bucket")
    armed, notes = [], []
    def serve(c):
        m, state = socket.create_connection(("127.0.0.1", minio)), {}
        for x in c, m: x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        def back():
            try:
                while data := m.recv(1 << 16):
                    if state.pop("reply", 0): time.sleep(STALL)
                    if "put" in state and data[9:10] != b"1": notes.append((*state.pop("put"), time.monotonic(), data[9:12].decode()))
                    c.sendall(data)
            except OSError: pass
            c.close()
        threading.Thread(target=back, daemon=True).start()
        try:
            while data := c.recv(1 << 16):
                if slot := re.match(rb"PUT \S*/slots/(\S+)", data):
                    state["put"] = slot[1].decode(), time.monotonic()
                    if armed and armed.pop():
                        if "--reply" in sys.argv: state["reply"] = 1
                        else:
                            cut = 0 if CONTROL else data.index(b"\r\n\r\n") + 4
                            m.sendall(data[:cut]); time.sleep(STALL); data = data[cut:]
                            if not data: data = c.recv(1 << 16)
                m.sendall(data)
        except OSError: pass
        m.close()
    l, port = listener(); l.listen(256)
    def accept():
        while True: threading.Thread(target=serve, args=(l.accept()[0],), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    n = Node(folder, "both", store="s3://bucket/t", env={"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "tester-secret", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"}).ready()
    T, locks = "/v1/tables/t", []
    n.ok("POST", "/v1/tables", {"name": "t", "columns": [{"name": "id", "type": "long"}]})
    for i in range(3):
        n.write(T, pa.table({"id": [i]})); time.sleep(1.5); notes.clear(); armed.append(True); start = time.monotonic()
        n.index(T, f"i{i}", columns=["id"]); time.sleep(max(1, start + STALL + .5 - time.monotonic()))
        locks.append(n.ok("GET", f"{T}/indexes/i{i}")["lock_ms"]["plan"])
        first = min(notes, key=lambda x: x[1])[0]
        print(f"the plan held the lock for {locks[-1]:.0f} ms; puts of its slot:", [f"{a - start:.2f}-{b - start:.2f} s: {code}" for s, a, b, code in sorted(notes) if s == first])
        n.ok("DELETE", f"{T}/indexes/i{i}")
    return sorted(locks)[1] >= 1000
run(case)
