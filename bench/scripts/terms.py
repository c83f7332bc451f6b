#!/usr/bin/env python3
"""Times builds on a column, a field, functions and a list by turns, and checks each against DuckDB, which Python must have."""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

import duckdb

ROWS_PER_FILE = 1_000_000
WANTED = "sw7 7aa"
# Each term, and the same lookup in SQL.
TERMS = {
    "postcode": "postcode = $1",
    "recipient.postcode": "recipient.postcode = $1",
    "upper(no_spaces(postcode))": "upper(replace(postcode, ' ', '')) = upper(replace($1, ' ', ''))",
    "stops[].postcode": "list_contains([stop.postcode for stop in stops], $1)",
}


def write_files(lake: Path, files: int) -> None:
    duckdb.sql("CREATE MACRO code(n) AS 'sw' || hash(n) % 1000 || ' ' || hash(n) // 1000 % 1000 || 'aa'")
    for file in range(files):
        duckdb.sql(f"""COPY (SELECT code(n) postcode, {{'postcode': code(n), 'floor': n % 9}} recipient,
            [{{'postcode': code(3 * n + stop)}} for stop in range(n % 3)] stops
            FROM range({file * ROWS_PER_FILE}, {(file + 1) * ROWS_PER_FILE}) rows(n)) TO '{lake}/{file}.parquet'""")


def call(url: str, body: object = None, method: str | None = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)


def build(indexes: str, name: str, term: str, expected: int) -> float:
    start = time.monotonic()
    status = call(indexes, {"name": name, "columns": [term]})
    while status["state"] == "building":
        status = call(f"{indexes}/{name}?wait_ms=1000")
    seconds = time.monotonic() - start
    count = call(f"{indexes}/{name}/lookup", {"equals": WANTED, "count": True})["count"]
    if count != expected or not call(f"{indexes}/{name}/verify", {})["exact"]:
        raise SystemExit(f"The index on {term} is wrong: it found {count} rows of {expected}")
    call(f"{indexes}/{name}", method="DELETE")
    return round(seconds, 2)


def tidemark(*words: object) -> None:
    subprocess.run(["bin/tidemark", *map(str, words)], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=40, help="of a million rows each")
    parser.add_argument("--repeats", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as lake, tempfile.TemporaryDirectory() as cluster:
        write_files(Path(lake), options.files)
        expected = {
            term: duckdb.execute(f"SELECT count(*) FROM '{lake}/*.parquet' WHERE {sql}", [WANTED]).fetchall()[0][0]
            for term, sql in TERMS.items()
        }
        heaps = "--server-heap-mib=1024", "--worker-heap-mib=4096"
        tidemark("cluster", "up", f"--dir={cluster}", f"--allow={lake}", "--servers=1", "--workers=1", *heaps)
        try:
            nodes = json.loads(Path(cluster, "cluster.json").read_text())["nodes"]
            url = next(node["url"] for node in nodes if node["role"] == "server")
            tidemark("import", "parcels", lake, f"--server={url}")
            seconds: dict[str, list[float]] = {term: [] for term in TERMS}
            for number, term in enumerate(list(TERMS) * options.repeats):
                seconds[term].append(build(f"{url}/v1/tables/parcels/indexes", f"i{number}", term, expected[term]))
            print(json.dumps(seconds))
        finally:
            tidemark("cluster", "down", f"--dir={cluster}")


if __name__ == "__main__":
    main()
