"""An imported file has false bounds in its footer. A client that reads manifests misses a row, though those hold no bounds.

Its Parquet reader skips the row group, as on a plain table. --control lets the server plan, which hands out a copy.
"""

from rig import CONTROL, run
from rig.engines import Spark


def case(site):
    file = site.put("t/a.parquet", {"id": [1, 2, 3], "depot": ["EDI", "GLA", "YRK"]}, compression="none", store_schema=False)
    values, last, footer = file.read_bytes().partition(b"YRK")
    file.write_bytes(values + last + footer.replace(b"YRK", b"GLA"))
    node = site.node()
    node.cli("import", "t", file.parent)
    assert "YRK" in [row["depot"] for row in node.rows("t")]
    got = Spark(node).sql(f"SELECT id FROM {'tm' if CONTROL else 'manifests'}.default.t WHERE depot = 'YRK'")
    return len(got) == 1, f"expected the id 3, got {got}"


run(case)
