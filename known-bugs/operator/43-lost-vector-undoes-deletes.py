"""A deletion vector of a plain delete is lost. Only giving it up makes the table readable, and the row then comes back.

--control loses nothing.
"""

import pyarrow as pa
from opskit import CONTROL, attempt, run


def case(site):
    node = site.node("node", options=["--set=upkeep_millis=3600000", "--set=file_rows=1000"]).start()
    node.create("t", key="id", id="long")
    status, output = node.cli("import", "t", site.put("a.parquet", pa.table({"id": range(100_000)})))
    assert status == 0, output
    node.write("t", [{"id": 1}], "deletes")
    node.post("t", "compact")
    node.post("t", "clean", {"retain_seconds": 0})
    node.stop()
    [vector] = site.store.rglob("[!.]*.vectors")
    if not CONTROL:
        vector.unlink()
    node = site.node("uncached", options=node.options).start()
    print("repair:", attempt(lambda: node.post("t", "repair")))
    if isinstance(attempt(lambda: node.rows("t")), str):
        node.post("t", "repair", {"give_up": [str(vector.relative_to(site.store))]})
    back = {"id": 1} in node.rows("t")
    return not back, f"Expected the deleted row to stay deleted; it {'is back' if back else 'did'}"


run(case)
