"""The network delays a put of a log slot, and its server is killed. The put lands after a purge, and brings an erased key back into the store.

With --control it lands before the purge.
"""

# Fixed.

import contextlib
import re
import threading
import time

import pyarrow as pa
from rig import CONTROL, run
from rig.log import SLOT
from rig.s3 import Minio

PERSON, ZSTD = "aaron.erased@example.com", b"\x28\xb5\x2f\xfd"


def case(site):
    def relay(data):
        if re.match(rb"PUT \S*" + SLOT.encode(), data) and armed and armed.pop():
            late.append(data.split()[1].decode().removeprefix("/bucket/"))
            released.wait()
            yield data
            threading.Event().wait()
        yield data

    def release():
        released.set()
        time.sleep(2)

    def holds_the_key(name):
        data = b""
        with contextlib.suppress(OSError, pa.ArrowException, minio.client.exceptions.NoSuchKey):
            data = minio.client.get_object(Bucket="bucket", Key=name)["Body"].read()
            data += pa.CompressedInputStream(pa.BufferReader(data[data.find(ZSTD) : -4]), "zstd").read()
        return PERSON.encode() in data

    minio, armed, late, released = Minio(site), [], [], threading.Event()
    first = site.node(s3=minio.through(relay))
    first.create("t", {"email": "string"}, key=["email"])
    first.index("t", "email", "email", layout="sorted")
    other = site.node(s3=minio.direct())
    part = first.part("t", {"email": [PERSON, "zoe@example.com"]})
    time.sleep(2)  # So that the next slot is the commit's.
    armed.append(True)
    first.commit("t", parts=[part])
    first.kill()
    other.write("t", {"email": [PERSON]}, "deletes")
    if CONTROL:
        release()
    other.insist("POST", "/v1/tables/t/compact", {"purge": True})
    assert not other.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0}, headers=other.seen("t"))["left"]
    release()
    log = minio.client.list_objects_v2(Bucket="bucket", Prefix="tidemark/log/")["Contents"]
    holders = [entry["Key"] for entry in log if holds_the_key(entry["Key"])]
    # A slot is encrypted, so it holds the key for as long as the fence of its folder has more than its envelope.
    fences = [entry for entry in log if entry["Key"].startswith(late[0].rsplit("/", 2)[0] + "/0-fence.")]
    assert fences
    if any(entry["Key"] == late[0] for entry in log) and any(fence["Size"] > 9 for fence in fences):
        holders.append(late[0])
    return not holders, f"expected the erased key to stay gone, and {holders} hold it"


run(case)
