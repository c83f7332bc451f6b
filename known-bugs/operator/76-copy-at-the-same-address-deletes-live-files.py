"""A trial on a copy of the main bucket, behind the original's very address, takes the data store and deletes live files.

The live node and its MinIO are down meanwhile. --control gives the copy another port, and it is refused.
"""

import shutil

import boto3
import requests

from rig import CONTROL, attempt, run
from rig.nodes import ROOT, wait_for
from rig.s3 import SECRET, USER, variables

TABLES = [f"t{number}" for number in range(20)]  # About half of all objects go to the data store.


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
    port = site.reserve_port()
    service = minio(site, "live", port)
    boto3.client("s3", endpoint_url=f"http://127.0.0.1:{port}", aws_access_key_id=USER, aws_secret_access_key=SECRET,
                 region_name="us-east-1").create_bucket(Bucket="bucket")
    live = site.node(f"--data-store={site.folder}/data", s3=variables(port))
    for table in TABLES:
        live.create(table, {"id": "long"})
    write_and_maintain(live)
    service.terminate()
    service.wait()

    shutil.copytree(site.folder / "live", site.folder / "trial")
    trial_port = site.reserve_port() if CONTROL else port
    service = minio(site, "trial", trial_port)
    try:
        write_and_maintain(site.node(s3=variables(trial_port)))
    except RuntimeError as refusal:
        assert "belongs to the main store" in str(refusal), refusal
    service.terminate()
    service.wait()

    minio(site, "live", port)
    live.start()
    got = [attempt(lambda: sorted(row["id"] for row in live.insist("GET", f"/v1/tables/{table}/rows")["rows"])) for table in TABLES]
    lost = [rows for rows in got if rows != [1, 2]]
    return not lost, f"expected the live rows in all {len(TABLES)} tables, got {len(lost)} without them: {lost[:1]}"


run(case)
