"""On S3, a node is frozen as it writes a checkpoint at level 6. The table rises to level 7, and a purge says that nothing is left.

The node then thaws and signs its put anew, which brings the erased address back in a checkpoint that has no key. The script dates
the table's note back, which stands for the hour that a purge waits. With --control the node is killed.
"""

import signal
import threading
from datetime import UTC, datetime, timedelta

import pyarrow as pa
from rig import CONTROL, attempt, run
from rig.nodes import wait_for
from rig.s3 import Minio

SECRET, ZSTD = "aaron.erased@example.org", b"\x28\xb5\x2f\xfd"


def case(site):
    def relay(data):
        if armed and not frozen and data.startswith(b"PUT ") and b"/checkpoints/" in data.partition(b"\r\n")[0]:
            old.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
            frozen.append(True)
            raise ConnectionResetError
        yield data

    def read(key):
        return minio.client.get_object(Bucket="bucket", Key=key)["Body"].read()

    def holders():
        listed = minio.client.list_objects_v2(Bucket="bucket", Prefix=f"{log}checkpoints/")["Contents"]
        return [key for key, data in ((entry["Key"], read(entry["Key"])) for entry in listed)
                if ZSTD in data and SECRET.encode() in pa.CompressedInputStream(pa.BufferReader(data[data.find(ZSTD) : -4]), "zstd").read()]

    def purge(node):
        node.insist("POST", "/v1/tables/t/compact", {"purge": True})
        return node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=node.seen("t"))["left"]

    minio, armed, frozen = Minio(site), [], []
    old = site.node("--feature-level=6", s3=minio.through(relay))
    old.create("t", {"email": "string"}, key=["email"])
    old.write("t", {"email": [SECRET, "zoe@example.org"]})
    old.index("t", "email", "email", layout="sorted")
    log = f"tidemark/log/{old.call('GET', '/v1/tables/t')['id']}/"
    armed.append(True)
    threading.Thread(target=attempt, args=(lambda: purge(old),), daemon=True).start()
    wait_for("the put", lambda: frozen, 30)

    new = site.node("--level-delay-seconds=1", s3=minio.direct())
    new.write("t", {"email": [SECRET]}, "deletes")
    wait_for("level 7", lambda: new.insist("GET", "/v1/tables/t")["feature_level"] >= 7)
    earlier = (datetime.now(UTC) - timedelta(minutes=62)).strftime("%Y-%m-%dT%H:%M:%SZ")
    minio.client.meta.events.register("before-sign.s3.PutObject", lambda request, **_: request.headers.add_header("X-Minio-Source-Mtime", earlier))
    minio.client.put_object(Bucket="bucket", Key=f"{log}unkeyed", Body=read(f"{log}unkeyed"))
    left = purge(new)
    assert not holders()
    old.process.send_signal(signal.SIGCONT)
    try:
        wait_for("the late put", holders, 10)
    except TimeoutError:
        return True, "the address has not come back"
    return any(one["reason"] == "log" for one in left), f"expected the purge to name the log; it named {left}, and the address is in {holders()}"


run(case)
