"""For `interop/bench sql`: postcode_shell.py SOURCE_URI FRESH_URI. Answers each line "QUERY CATALOG.TABLE POSTCODE" with JSON."""

import json
import sys
import time

import pyarrow as pa
from pyiceberg.catalog import load_catalog
from pyiceberg.expressions import EqualTo
from pyiceberg.table import Table


def rows(table: Table, postcode: str) -> pa.Table:
    return table.scan(EqualTo("postcode", postcode)).to_arrow()


def by_status(table: Table, postcode: str) -> pa.Table:
    statuses = table.scan(EqualTo("postcode", postcode), ("status",)).to_arrow()
    return statuses.group_by("status").aggregate([([], "count_all")])


def main(source_uri: str, fresh_uri: str) -> None:
    uris = {"source": source_uri, "fresh": fresh_uri}
    catalogs = {name: load_catalog(name, type="rest", uri=uri) for name, uri in uris.items()}
    for line in sys.stdin:
        query, address, postcode = line.rstrip().split(" ", 2)
        catalog, table = address.split(".", 1)
        start = time.perf_counter()
        answer = {"rows": rows, "by_status": by_status}[query](catalogs[catalog].load_table(table), postcode)
        millis = 1000 * (time.perf_counter() - start)
        printed = [[str(value) for value in row.values()] for row in answer.to_pylist()]
        print(json.dumps({"rows": printed, "millis": millis}), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
