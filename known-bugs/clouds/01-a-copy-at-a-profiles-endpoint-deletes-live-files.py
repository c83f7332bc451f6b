"""A trial runs on a copy of the main bucket's disk, in a second MinIO at ANOTHER port. Both nodes have their endpoints in an AWS profile
(`endpoint_url`), which the SDK obeys and Tidemark does not read. So both addresses are `s3://bucket/tidemark`, and the trial takes the live
cluster's data store and deletes its files. The live node and the live MinIO are up all the while, unless --stopped is given.
--control gives the endpoints in AWS_ENDPOINT_URL, and the trial is refused."""

# Fixed.

import shutil
import sys

import boto3
import requests

import kit
from rig import attempt, run
from rig.nodes import ROOT, wait_for
from rig.s3 import SECRET, USER

TABLES = [f"t{number}" for number in range(12)]  # About half of all objects go to the data store.


def minio(site, disk, port):
    process = site.spawn([ROOT / ".tools/minio/bin/minio", "server", "--quiet", f"--address=127.0.0.1:{port}", site.folder / disk],
                         site.folder / "minio.log",
                         {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"})
    wait_for("MinIO", lambda: attempt(lambda: requests.get(f"http://127.0.0.1:{port}/minio/health/cluster", timeout=2).status_code) == 200)
    return process


def write_and_maintain(node):
    for table in TABLES:
        for row in 1, 2:
            node.write(table, {"id": [row]})
        node.insist("POST", f"/v1/tables/{table}/compact", {})
        node.insist("POST", f"/v1/tables/{table}/clean", {"retain_seconds": 0}, headers=node.seen(table))
    node.stop()


def case(site):
    port, trial_port = site.reserve_port(), site.reserve_port()
    service = minio(site, "live", port)
    boto3.client("s3", endpoint_url=f"http://127.0.0.1:{port}", aws_access_key_id=USER, aws_secret_access_key=SECRET,
                 region_name="us-east-1").create_bucket(Bucket="bucket")
    mark = [ROOT / "bin/tidemark", "init", site.folder / "data"]
    site.spawn(mark, site.folder / "init.log", {"TIDEMARK_JAVA_OPTS": "-Xmx256m"}).wait()
    live = kit.node_at(site, port, f"--data-store={site.folder}/data")
    for table in TABLES:
        live.create(table, {"id": "long"})
    write_and_maintain(live)
    service.terminate()
    service.wait()
    shutil.copytree(site.folder / "live", site.folder / "trial")
    minio(site, "live", port)
    if "--stopped" not in sys.argv:
        live.start()

    minio(site, "trial", trial_port)
    try:
        write_and_maintain(kit.node_at(site, trial_port))
    except RuntimeError as refusal:
        assert "The store at" in str(refusal) or "belongs to" in str(refusal), refusal
        print("The trial was refused:", str(refusal)[-400:])

    live.stop()
    live.start()
    got = [attempt(lambda: kit.ids(live, table)) for table in TABLES]
    lost = [rows for rows in got if rows != [1, 2]]
    return not lost, f"expected the live rows in all {len(TABLES)} tables, got {len(lost)} without them: {lost[:1]}"


run(case)
