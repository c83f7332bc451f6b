"""An upload store that is swapped for a blank bucket with no pause takes commits for a moment. --control writes 5 s later."""

import contextlib
import socket
import threading
import time

import boto3
from rig import CONTROL, Site, attempt, run
from rig.s3 import SECRET, USER, Minio, pump


class Switch:
    """One address that leads to either MinIO."""

    def __init__(self, minio):
        self.minio, self.links = minio, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            node, store = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.minio.port))
            self.links.append(node)
            for ends in (node, store), (store, node):
                threading.Thread(target=pump, args=(*ends, lambda data: [data]), daemon=True).start()

    def lead_to(self, minio):
        self.minio = minio
        for link in list(self.links):
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)


def case(site):
    with contextlib.closing(Site()) as spare:
        right, blank = Minio(site), Minio(spare)
        switch = Switch(right)
        endpoint = f"http://127.0.0.1:{switch.listener.getsockname()[1]}"
        for minio in right, blank:
            boto3.client("s3", endpoint_url=f"http://127.0.0.1:{minio.port}", aws_access_key_id=USER, aws_secret_access_key=SECRET,
                         region_name="us-east-1").create_bucket(Bucket="data")
        node = site.node(f"--upload-store=s3://data/tidemark?endpoint={endpoint}", s3=right.direct())
        node.create("t", {"id": "long"})

        def commit(row):
            return node.call("POST", "/v1/tables/t/commits", {"request_id": str(row), "parts": [upload(row)]}, timeout=2)

        def upload(row):
            return node.call("POST", "/v1/tables/t/parts?kind=rows", data=f"id\n{row}\n", headers={"Content-Type": "text/csv"}, timeout=2)["part"]

        commit(0)
        switch.lead_to(blank)
        time.sleep(5 if CONTROL else 0)
        acknowledged = [0] + [row for row in (1, 2) if isinstance(attempt(lambda row=row: commit(row)), dict)]
        node.kill()
        switch.lead_to(right)
        got = attempt(lambda: sorted(row["id"] for row in node.start().rows("t")))
        return got == acknowledged, f"expected the rows {acknowledged}, got {got}"


run(case)
