"""For `interop/bench sql`: time_postcodes.py SOURCE_URI SERVER_URL POSTCODE... The first two postcodes warm up."""

import json
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog import load_catalog
from pyiceberg.expressions import EqualTo
from pyiceberg.table import Table


def rows(table: Table, postcode: str) -> pa.Table:
    return table.scan(EqualTo("postcode", postcode)).to_arrow().sort_by("shipment_id")


def by_status(table: Table, postcode: str) -> pa.Table:
    statuses = table.scan(EqualTo("postcode", postcode), ("status",)).to_arrow()
    return statuses.group_by("status").aggregate([([], "count_all")]).sort_by("status")


def bytes_read() -> int:
    return int(Path("/proc/self/io").read_text().split()[1])


def compare(
    tables: dict[str, Callable[[], Table]], query: Callable[[Table, str], pa.Table], postcodes: list[str]
) -> dict[str, dict[str, int]]:
    runs: dict[str, list[tuple[float, int]]] = {name: [] for name in tables}
    for postcode in postcodes:
        answers = []
        for name, load in tables.items():
            start, before = time.perf_counter(), bytes_read()
            answer = query(load(), postcode)
            runs[name].append((time.perf_counter() - start, bytes_read() - before))
            answers.append(answer.to_pylist())
        if not answers[0] or any(answer != answers[0] for answer in answers):
            raise AssertionError(f"The tables differ on {postcode}, or have no row for it")
    return {
        name: {
            "ms": round(1000 * statistics.median(seconds for seconds, _ in timed[1:])),
            "client_kb": round(statistics.median(count for _, count in timed[1:]) / 1000),
        }
        for name, timed in runs.items()
    }


def main(source_uri: str, server_url: str, *postcodes: str) -> None:
    source = load_catalog("source", type="rest", uri=source_uri)
    ours = load_catalog("tidemark", type="rest", uri=server_url + "/iceberg")
    tables: dict[str, Callable[[], Table]] = {
        "plain": lambda: source.load_table("db.events"),
        "own": lambda: ours.load_table("default.own"),
        "followed": lambda: ours.load_table("default.followed"),
    }
    report = {
        "postcode_rows": compare(tables, rows, list(postcodes[::2])),
        "postcode_by_status": compare(tables, by_status, list(postcodes[1::2])),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main(*sys.argv[1:])
