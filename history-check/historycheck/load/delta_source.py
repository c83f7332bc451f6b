"""The stock Delta writer delta-rs. It takes one change on each line, and replies with the versions that it made."""

import json
import sys

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

from ..record import Json


def apply(table: DeltaTable, schema: pa.Schema, change: Json) -> None:
    match change["operation"]:
        case "upsert":
            rows = pa.Table.from_pylist([dict(zip(schema.names, row)) for row in change["write"]], schema)
            merge = table.merge(rows, "fresh.id = kept.id", source_alias="fresh", target_alias="kept")
            merge.when_matched_update_all().when_not_matched_insert_all().execute()
        case "delete":
            table.delete(f"id IN {tuple(change['keys'])}")
        case "rewrite":
            table.optimize.compact()
        case "restore" if change["to"] < table.version():
            table.restore(change["to"])
        case "expire":
            table.create_checkpoint()
            table.cleanup_metadata()
            table.vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False, full=True)


def places_of_keys(table: DeltaTable) -> dict[str, tuple[str, int]]:
    keys = {file: pq.ParquetFile(file).read(["id"])["id"].to_pylist() for file in table.file_uris()}
    return {key: (file, position) for file in keys for position, key in enumerate(keys[file])}


def main(folder: str, *columns: str) -> None:
    schema = pa.schema([(name, pa.string()) for name in columns])
    cleaned_on_request = {"delta.logRetentionDuration": "interval 0 seconds", "delta.enableExpiredLogCleanup": "false"}
    DeltaTable.create(folder, schema, partition_by=["postcode"], configuration=cleaned_on_request)
    for line in sys.stdin:
        table = DeltaTable(folder)
        before = table.version()
        apply(table, schema, json.loads(line))
        after = DeltaTable(folder)
        reply: Json = {"snapshot_id": after.version(), "on_the_way": list(range(before + 1, after.version()))}
        reply |= {"id": after.metadata().id, "location": folder, "places": places_of_keys(after)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
