"""As iceberg/74, on a table of our own that was imported from folders named p=VALUE. --control: the folders are named VALUE."""

import time

from rig import CONTROL, run
from rig.engines import pyiceberg_table


def case(site):
    node = site.node()
    for key, value in enumerate("ab"):
        site.put(f"t/{'' if CONTROL else 'p='}{value}/rows.parquet", {"id": [key]})
    node.cli("import", "t", site.lake / "t")
    node.index("t", "id", "id")
    table = pyiceberg_table(node, "t")
    node.write("t", {"id": [3]})
    got = []
    for _ in range(25):
        try:
            got.append(len(table.refresh().scan().to_arrow()))
        except FileNotFoundError:
            got.append("missing")
        time.sleep(1)
    return set(got) == {3}, f"expected 3 rows each time, got {got}"


run(case)
