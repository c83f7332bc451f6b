"""Release 0.5.0 has its endpoint from an AWS profile, so it has recorded none. A trial of this release on a copy of the main bucket's disk
must not get the live data store, and the live cluster must upgrade: first beside its old server, and then a second one after a stop.

--control gives the endpoints in AWS_ENDPOINT_URL.
"""

# Fixed.

import contextlib
import shutil
import threading

from rig import CONTROL, Node, Site, attempt, run
from rig.nodes import LAUNCHER, earlier_launcher, mark_further_stores
from rig.s3 import SECRET, USER, Minio


def node_at(site, minio, *options, launcher=LAUNCHER):
    """It can resolve no name but localhost."""
    profile, hosts = site.folder / f"aws-{minio.port}", site.folder / "hosts"
    profile.write_text(f"[default]\nregion = us-east-1\nendpoint_url = {minio.endpoint}\n")
    hosts.write_text("127.0.0.1 localhost\n")
    environment = minio.direct() if CONTROL else {"AWS_ACCESS_KEY_ID": USER, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_CONFIG_FILE": str(profile)}
    environment["TIDEMARK_JAVA_OPTS"] = f"-Xmx768m -XX:ActiveProcessorCount=3 -Djdk.net.hosts.file={hosts}"
    mark_further_stores(options, launcher)
    return Node(site, ["--store=s3://bucket/tidemark", "--role=both", *options], environment, launcher).start()


def is_refused(site, copy):
    try:
        node_at(site, copy).stop()
    except RuntimeError as refusal:
        assert "belongs to the main store" in str(refusal), refusal
        return True
    return False


def upgrade(rolling):
    def write():
        while not done.wait(0.1):
            failures.append(attempt(lambda: old.write("t", {"id": [len(failures) + 1]})))

    with contextlib.closing(Site()) as site, contextlib.closing(Site()) as spare:
        live, copy, failures, done = Minio(site), Minio(spare), [], threading.Event()
        old = node_at(site, live, f"--data-store={site.folder}/data", launcher=earlier_launcher("ef6a044d"))
        old.create("t", {"id": "long"})
        old.write("t", {"id": [0]})
        old.stop()
        live.stop()
        copy.stop()
        shutil.rmtree(spare.folder / "minio")
        shutil.copytree(site.folder / "minio", spare.folder / "minio")
        live.start()
        copy.start()
        if rolling:
            old.start()
            writer = threading.Thread(target=write, daemon=True)
            writer.start()
            refused = [is_refused(site, copy)]
            new = node_at(site, live)
            done.set()
            writer.join()
            old.stop()
            old.start()
        else:
            refused = [is_refused(site, copy)]
            new = old.upgraded()
        refused.append(is_refused(site, copy))
        for node in old, new:
            failures.append(attempt(lambda node=node: node.write("t", {"id": [len(failures) + 1]})))
        whole = sorted(row["id"] for row in new.rows("t")) == list(range(len(failures) + 1))
        return refused, [failure for failure in failures if failure], whole


def case(_):
    got = [upgrade(rolling=True), upgrade(rolling=False)]
    return got == [([True, True], [], True)] * 2, f"expected each trial refused, no failed commit and all rows, got {got}"


run(case)
