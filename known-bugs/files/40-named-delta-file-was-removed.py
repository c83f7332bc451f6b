"""A Delta table's files are named one by one, as a shell's * does, and one that it has removed is imported too.

--control names the folder, which is refused.
"""

import json

from cluster import CONTROL, run


def case(cluster):
    files = [cluster.put(f"delta/part-{version}.parquet", {"id": [1], "version": [version]}) for version in (0, 1)]
    fields = [{"name": name, "type": "long", "nullable": True, "metadata": {}} for name in ("id", "version")]
    adds = [{"add": {"path": file.name, "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 0, "dataChange": True}}
            for file in files]
    start = [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
             {"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {},
                           "schemaString": json.dumps({"type": "struct", "fields": fields})}}]
    log = cluster.lake / "delta/_delta_log"
    log.mkdir()
    for version, actions in enumerate([[*start, adds[0]], [{"remove": {"path": files[0].name, "dataChange": True}}, adds[1]]]):
        (log / f"{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))
    done = cluster.attempt("import", "t", *([log.parent] if CONTROL else files))
    if done.returncode and "_delta_log" not in done.stderr:
        raise RuntimeError(done.stderr)
    got = "a refusal" if done.returncode else [row["version"] for row in cluster.rows("t")]
    return got in ("a refusal", [1]), "version [1] alone, or a refusal", got


run(case)
