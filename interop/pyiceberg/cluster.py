"""The cluster under test: its HTTP API, and stock PyIceberg catalogs on two of its servers."""

import json
import os
import time
import unittest
import uuid
from typing import Any

import requests
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.table import DataScan, Table

SERVERS = os.environ["SERVERS"].split(",")
STORAGE = {"s3.endpoint": os.environ["S3_ENDPOINT"], "s3.region": "us-east-1"} if "S3_ENDPOINT" in os.environ else {}

Row = dict[str, Any]


def catalog(server: int = 0, **options: str) -> Catalog:
    return load_catalog("tidemark", type="rest", uri=SERVERS[server] + "/iceberg", **STORAGE, **options)


def call(method: str, path: str, body: Any = None, headers: dict[str, str] | None = None) -> Any:
    response = requests.request(method, SERVERS[0] + path, json=body, headers=headers)
    if not response.ok:
        raise RuntimeError(response.text)
    return response.json()


def rows_of(scan: DataScan) -> list[Row]:
    return scan.to_arrow().to_pylist()


class TableTest(unittest.TestCase):
    """Each test has a table name of its own."""

    def setUp(self) -> None:
        self.name = "t" + uuid.uuid4().hex
        self.path = f"/v1/tables/{self.name}"
        self.identifier = f"default.{self.name}"

    def create(self, key: list[str], **columns: str) -> None:
        listed = [{"name": name, "type": kind} for name, kind in columns.items()]
        table = {"name": self.name, "columns": listed, "key": key}
        call("POST", "/v1/tables", table, {"Tidemark-Request": uuid.uuid4().hex})

    def write(self, rows: list[Row], kind: str = "rows") -> int:
        part = requests.post(
            f"{SERVERS[0]}{self.path}/parts?kind={kind}",
            data="\n".join(map(json.dumps, rows)),
            headers={"Content-Type": "application/x-ndjson"},
        ).json()["part"]
        return call("POST", self.path + "/commits", {"request_id": uuid.uuid4().hex, "parts": [part]})["instant"]

    def index(self, *columns: str) -> None:
        name = "by_" + "_".join(columns)
        call("POST", self.path + "/indexes", {"name": name, "columns": columns})
        while (state := call("GET", f"{self.path}/indexes/{name}")["state"]) == "building":
            time.sleep(0.02)
        self.assertEqual(state, "ready")

    def expire_history(self) -> None:
        seen = "{id}:{instant}".format(**call("GET", self.path))
        call("POST", self.path + "/clean", {"retain_seconds": 0}, {"Tidemark-Seen": seen})

    def own_rows(self, at: int | None = None) -> list[Row]:
        return call("GET", self.path + "/rows" + (f"?at={at}" if at else ""))["rows"]

    def load(self, **options: str) -> Table:
        """From the other server than the one that takes this test's own writes."""
        tables = catalog(1, **options)
        if options.get("warehouse") == "manifests":
            # The server makes this release plan there. Turned off, it stands in for the readers of manifests.
            tables.properties |= {"rest-scan-planning-enabled": "false", "scan-planning-mode": "client"}
        return tables.load_table(self.identifier)

    def assert_planned(self, scan: DataScan, files: int, rows: list[Row]) -> None:
        self.assertCountEqual(rows_of(scan), rows)
        self.assertEqual(len(list(scan.plan_files())), files)
