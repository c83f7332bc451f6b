"""On S3, a put of the numbered log is held up, and the table rises to the newest level. A purge must name the log for an hour after that.

The server that raised it had a clock that was 61 minutes slow. Once the clock is right, the purge says at once that nothing is left,
and the put then lands with the erased address in it. With --control the clock is right. It needs Debian's faketime.
"""

# Fixed.

import re
import threading
import time
from pathlib import Path

import pyarrow as pa
from rig import CONTROL, attempt, run
from rig.nodes import Node, wait_for
from rig.s3 import Minio

SECRET, ZSTD = "aaron.erased@example.org", b"\x28\xb5\x2f\xfd"


def slow_clock():
    return {"LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))), "FAKETIME": "-61m",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}


def case(site):
    def relay(data):
        if armed and re.match(rb"PUT \S*/log/", data):
            held.append(data)
            released.wait()
            yield data
            threading.Event().wait()
        yield data

    def holders():
        found = []
        for entry in minio.client.list_objects_v2(Bucket="bucket", Prefix="tidemark/log/")["Contents"]:
            data = minio.client.get_object(Bucket="bucket", Key=entry["Key"])["Body"].read()
            if ZSTD in data and SECRET.encode() in pa.CompressedInputStream(pa.BufferReader(data[data.find(ZSTD) : -4]), "zstd").read():
                found.append(entry["Key"])
        return found

    minio, armed, held, released = Minio(site), [], [], threading.Event()
    old = site.node("--feature-level=5", s3=minio.through(relay))
    old.create("t", {"email": "string"}, key=["email"])
    old.index("t", "email", "email", layout="sorted")
    commit = {"request_id": "secret", "parts": [old.part("t", {"email": [SECRET, "zoe@example.org"]})]}
    time.sleep(2)  # So that the next slot is the commit's.
    armed.append(True)
    threading.Thread(target=attempt, args=(lambda: old.status("POST", "/v1/tables/t/commits", commit),), daemon=True).start()
    wait_for("the put", lambda: held, 10)
    old.kill()

    right = {**old.environment, **minio.direct()}
    new = Node(site, ["--store=s3://bucket/tidemark", "--role=both", "--level-delay-seconds=1"], right)
    new.environment = right if CONTROL else {**right, **slow_clock()}
    new.start().insist("POST", "/v1/tables/t/commits", commit)
    wait_for("level 7", lambda: new.insist("GET", "/v1/tables/t")["feature_level"] >= 7, 40)
    new.stop()
    new.environment = right
    new.start().write("t", {"email": [SECRET]}, "deletes")
    new.insist("POST", "/v1/tables/t/compact", {"purge": True})
    left = new.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=new.seen("t"))["left"]
    assert not holders()
    released.set()
    wait_for("the late put", holders, 10)
    return any(one["reason"] == "log" for one in left), f"expected the purge to name the log; it named {left}"


run(case)
