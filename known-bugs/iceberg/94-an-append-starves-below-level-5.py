"""Below feature level 5, a statement's append of a new key starves beside writers of other keys, on a store with S3's delay.

The script takes Spark's steps with Iceberg Java. Release 0.5.0 makes the table at level 4, or with --control at 5, and this release opens it.
"""
# Fixed.

import itertools
import threading
import time

from rig import CONTROL, attempt, run
from rig.engines import Steps
from rig.s3 import Minio, variables


def slowly(data):
    time.sleep(0.015)
    yield data


def case(site):
    def write():
        while True:
            attempt(lambda: node.write("t", {"id": [next(keys)], "status": ["other"]}))

    minio, keys = Minio(site), itertools.count(100)
    node = site.node(f"--feature-level={5 if CONTROL else 4}", release="ef6a044d", s3=minio.through(slowly))
    node.create("t", {"id": "long", "status": "string"}, key=["id"])
    node.write("t", {"id": [1], "status": ["old"]})
    node.upgraded()
    direct = variables(minio.port)
    session = Steps(node, {"io-impl": "org.apache.iceberg.aws.s3.S3FileIO", "s3.endpoint": minio.endpoint, "s3.path-style-access": "true",
                           "client.region": direct["AWS_REGION"], "s3.access-key-id": direct["AWS_ACCESS_KEY_ID"],
                           "s3.secret-access-key": direct["AWS_SECRET_ACCESS_KEY"]})
    session.take("append", 2)
    session.take("choose")
    session.take("scan")
    for _ in range(4):
        threading.Thread(target=write, daemon=True).start()
    time.sleep(1)
    start = time.monotonic()
    outcome = attempt(lambda: session.take("append", 7))
    took = time.monotonic() - start
    return outcome is None, f"expected a commit, got {outcome or 'one'} after {took:.0f} s"


run(case)
