#!/usr/bin/env python3
"""Times DuckDB's sort and Hudi's index builds on the benchmark's files. docs/performance/build.md has the command."""

import argparse
import json
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

import duckdb

if TYPE_CHECKING:
    from pyspark.sql import SparkSession

KEY = "shipment_id"
POSTCODE = "recipient_postcode"
HEAP_GB = 16

HUDI_OPTIONS = {
    "hoodie.embed.timeline.server": "false",
    "hoodie.write.markers.type": "DIRECT",
    "hoodie.write.lock.provider": "org.apache.hudi.client.transaction.lock.InProcessLockProvider",
    "hoodie.parquet.compression.codec": "zstd",
    "hoodie.metadata.index.column.stats.enable": "false",
    # Enough to keep every core busy.
    "hoodie.metadata.global.record.level.index.min.filegroup.count": "32",
    "hoodie.metadata.global.record.level.index.max.filegroup.count": "32",
}


def seconds_of(run: Callable[[str], object], statement: str) -> float:
    start = time.perf_counter()
    run(statement)
    return round(time.perf_counter() - start, 2)


def time_duckdb(files: Path, scratch: Path, cores: int) -> dict[str, float]:
    settings = {"threads": cores, "memory_limit": f"{HEAP_GB}GB", "temp_directory": str(scratch / "spill")}
    with duckdb.connect(config=settings) as database:
        return {
            column: seconds_of(
                database.execute,
                f"COPY (SELECT {column}, file_index::INT, file_row_number::INT FROM read_parquet('{files}/*.parquet')"
                f" ORDER BY {column}) TO '{scratch}/sorted.parquet' (COMPRESSION zstd)",
            )
            for column in (KEY, POSTCODE)
        }


def start_spark(hudi_jar: Path, scratch: Path, cores: int) -> "SparkSession":
    from pyspark.sql import SparkSession

    settings = {
        "spark.driver.extraClassPath": hudi_jar.resolve(),
        "spark.driver.memory": f"{HEAP_GB}g",
        "spark.driver.extraJavaOptions": "-XX:+UseParallelGC -XX:+UseTransparentHugePages -Djdk.attach.allowAttachSelf",
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.log.level": "ERROR",
        "spark.local.dir": scratch / "spark",
        "spark.sql.warehouse.dir": scratch / "warehouse",
        "spark.sql.shuffle.partitions": 2 * cores,
        "spark.serializer": "org.apache.spark.serializer.KryoSerializer",
        "spark.kryo.registrator": "org.apache.spark.HoodieSparkKryoRegistrar",
        "spark.sql.extensions": "org.apache.spark.sql.hudi.HoodieSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.hudi.catalog.HoodieCatalog",
    }
    spark = SparkSession.builder.master(f"local[{cores}]").config(map=settings).getOrCreate()
    for name, value in HUDI_OPTIONS.items():
        spark.conf.set(name, value)
    return spark


def time_hudi(spark: "SparkSession", files: Path, table: Path) -> dict[str, float]:
    """Loading the table is not timed. Hudi's secondary index needs its record index, so that comes first."""
    load = {
        "hoodie.table.name": table.name,
        "hoodie.datasource.write.table.type": "MERGE_ON_READ",
        "hoodie.datasource.write.operation": "bulk_insert",
        "hoodie.datasource.write.recordkey.field": KEY,
    }
    spark.read.parquet(str(files)).write.format("hudi").options(**HUDI_OPTIONS, **load).save(str(table))
    spark.sql(f"CREATE TABLE {table.name} USING hudi LOCATION '{table}'")
    return {
        column: seconds_of(spark.sql, f"CREATE INDEX {index} ON {table.name} ({column})")
        for index, column in (("record_index", KEY), ("postcode", POSTCODE))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, help="the folder that holds the table's Parquet files")
    parser.add_argument("--hudi-jar", type=Path, help="Hudi's bundle for Spark 3.5; without it only DuckDB runs")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        for _ in range(arguments.repeats):
            print(json.dumps({"duckdb": time_duckdb(arguments.files, scratch, cores)}), flush=True)
        if arguments.hudi_jar:
            with start_spark(arguments.hudi_jar, scratch, cores) as spark:
                for repeat in range(arguments.repeats):
                    seconds = time_hudi(spark, arguments.files, scratch / f"shipments{repeat}")
                    print(json.dumps({"hudi": seconds}), flush=True)


if __name__ == "__main__":
    main()
