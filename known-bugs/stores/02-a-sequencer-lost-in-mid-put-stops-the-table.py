"""On MinIO, the sequencer is lost (frozen and cut off) when only the first Ethernet segment of a log put has reached the store.
Two servers. --control: it is lost one segment earlier. The other server's link to the store is never touched."""
import re, threading, time
import boto3, pyarrow as pa
import mini
from mini import *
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
    armed, lost = [], threading.Event()
    def pump(a, b):
        try:
            while data := a.recv(1 << 16):
                if re.match(rb"PUT \S*/slots/", data) and armed and armed.pop():
                    head, cut = data.index(b"\r\n\r\n") + 4, 1448; assert head < cut < len(data), (head, len(data))
                    first.process.send_signal(signal.SIGSTOP)
                    print(f"The put has {len(data)} bytes, of which {head} are headers; {0 if CONTROL else cut} arrive")
                    b.sendall(b"" if CONTROL else data[:cut]); lost.set(); time.sleep(999)
                b.sendall(data)
        except OSError: pass
        b.close()
    l, port = listener(); l.listen(256)
    def accept():
        while True:
            c, m = l.accept()[0], socket.create_connection(("127.0.0.1", minio))
            for pair in (c, m), (m, c):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    node = lambda role, port: Node(folder, role, store="s3://bucket/t", env={"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "tester-secret", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"})
    first, T = node("server", port).ready(), "/v1/tables/t"
    worker = node("worker", minio)
    first.ok("POST", "/v1/tables", {"name": "t", "columns": [{"name": "id", "type": "long"}]})
    first.write(T, pa.table({"id": [0]})); first.index(T, "id", columns=["id"])
    other = node("server", minio).ready()
    for i in range(10): other.write(T, pa.table({"id": [i]})); other.ok("POST", T + "/indexes/id/lookup", {"equals": 0})
    assert other.ok("GET", T)["sequencer"].endswith(str(first.port))
    parts = [other.part(T, pa.table({"id": [i]})) for i in (20, 21)]
    armed.append(True)
    threading.Thread(target=first.call, args=("POST", T + "/commits", {"request_id": "a", "parts": parts[:1]}), daemon=True).start()
    assert lost.wait(10); time.sleep(.05)
    start, took = time.monotonic(), {}
    def until(what, *request):
        while time.monotonic() - start < 90:
            status, body, _ = other.call("POST", *request, timeout=10)
            if status == 200: took[what] = round(time.monotonic() - start, 1); return
            print(f"  {time.monotonic() - start:.1f} s {what}: {status} {str(body)[:140]}"); time.sleep(.3)
        took[what] = float("inf")
    threads = [threading.Thread(target=until, args=a) for a in (("commit", T + "/commits", {"request_id": "b", "parts": parts[1:]}), ("lookup", T + "/indexes/id/lookup", {"equals": 0}))]
    for t in threads: t.start()
    for t in threads: t.join()
    print("Seconds until the other server answered:", took)
    return max(took.values()) > 8
run(case)
