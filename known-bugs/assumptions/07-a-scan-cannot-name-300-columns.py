"""A followed table has 300 plain columns and a `variant`, so a read must name the columns that it wants.

The command, like the Java client, puts a scan's columns in the URL, of which the server takes 8 KiB, Jetty's default. So no scan or
export can give this table's rows. The same holds for 300 chosen columns of any wider table.
--control: there are 200 columns.
"""

import json

from rig import CONTROL, attempt, run

NAMES = [f"depot_scan_count_{number:04d}" for number in range(200 if CONTROL else 300)]


def case(site):
    file = site.put("d/1.parquet", {name: [1] for name in NAMES})
    fields = [{"name": name, "type": "variant" if name == "raw" else "long", "nullable": True, "metadata": {}} for name in [*NAMES, "raw"]]
    actions = [{"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": ["variantType"], "writerFeatures": ["variantType"]}},
               {"metaData": {"id": "d", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {},
                             "schemaString": json.dumps({"type": "struct", "fields": fields})}},
               {"add": {"path": file.name, "partitionValues": {}, "size": file.stat().st_size, "modificationTime": 1, "dataChange": True}}]
    (file.parent / "_delta_log").mkdir()
    (file.parent / f"_delta_log/{0:020d}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))
    node = site.node()
    node.insist("POST", "/v1/follows", {"table": "t", "delta": file.parent.as_uri()})
    node.rows("t", columns=NAMES[0])
    got = attempt(lambda: node.cli("scan", "t", "--format=csv", "--columns=" + ",".join(NAMES)))
    right = ",".join(["1"] * len(NAMES)) in got
    return right, f"expected a row of {len(NAMES)} columns, got {'it' if right else got}"


run(case)
