#!/usr/bin/env python3
"""Writes the benchmark's files again with another writer's defaults. docs/performance/build.md has the command."""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SPARK = Path(__file__).resolve().parents[2] / "interop/spark/run"
CORES = len(os.sched_getaffinity(0))


def with_pyarrow(files: list[Path], target: Path) -> None:
    import pyarrow.parquet

    def rewrite(file: Path) -> None:
        pyarrow.parquet.write_table(pyarrow.parquet.read_table(file), target / file.name)

    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(rewrite, files))


def with_duckdb(files: list[Path], target: Path) -> None:
    import duckdb

    def rewrite(file: Path) -> None:
        with duckdb.connect() as database:
            database.read_parquet(str(file)).write_parquet(str(target / file.name))

    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(rewrite, files))


def with_spark(files: list[Path], target: Path) -> None:
    with tempfile.TemporaryDirectory(dir=target.parent) as scratch:
        statements = [
            "SET spark.sql.defaultCatalog=spark_catalog",
            # One task, and so one new file, for each file.
            "SET spark.sql.files.maxPartitionBytes=1t",
            "SET spark.sql.files.openCostInBytes=1t",
            f"INSERT OVERWRITE DIRECTORY '{scratch}/out' USING parquet SELECT * FROM parquet.`{files[0].parent}`",
        ]
        # No statement uses a catalog, so nothing needs to listen at the address.
        replies = subprocess.check_output(
            [SPARK, "http://127.0.0.1", str(CORES)],
            input="\n".join(statements),
            text=True,
            cwd=scratch,
            # With less, Parquet's writer makes its row groups smaller.
            env={**os.environ, "SPARK_HEAP": f"{2 + CORES}g"},
        )
        for reply in map(json.loads, replies.splitlines()):
            if "error" in reply:
                raise SystemExit(reply["error"])
        for file, written in zip(files, sorted(Path(scratch, "out").glob("*.parquet")), strict=True):
            written.rename(target / file.name)


WRITERS = {"spark": with_spark, "pyarrow": with_pyarrow, "duckdb": with_duckdb}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("writer", choices=WRITERS)
    parser.add_argument("source", type=Path, help="what `bench generate` was given as --data")
    parser.add_argument("target", type=Path, help="what other benchmarks are then given as --data")
    arguments = parser.parse_args()
    for table in sorted(arguments.source.resolve().glob("*-seed*")):
        target = arguments.target.resolve() / table.name
        target.mkdir(parents=True, exist_ok=True)
        WRITERS[arguments.writer](sorted(table.glob("*.parquet")), target)


if __name__ == "__main__":
    main()
