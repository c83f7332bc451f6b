"""A deleted row of an imported file keeps its index entry through compaction and cleanup. --control purges."""

import pyarrow as pa
from opskit import CONTROL, readable_bytes, run

PERSON = "Wilhelmina-Qzxvk-7731@example.org"


def case(site):
    def holders():
        return [str(path.relative_to(site.store)) for path in site.store.rglob("*.run")
                if PERSON.encode() in readable_bytes(path.read_bytes())]

    node = site.node("node", options=["--set=upkeep_millis=3600000", "--set=file_rows=1000"]).start()
    node.create("people", key="id", id="long", email="string")
    file = site.put("a.parquet", pa.table({"id": range(20_000), "email": [PERSON, *(f"p{n}@example.org" for n in range(19_999))]}))
    node.commit("people", files=[file.as_uri()], **{"import": True})
    node.index("people", "by_email", "email")
    assert holders(), "The address cannot be seen in the index"
    node.write("people", [{"id": 0}], "deletes")
    for _ in range(2):
        node.post("people", "compact", {"purge": CONTROL})
        node.post("people", "clean", {"purge": CONTROL, "retain_seconds": 0})
    node.stop()
    return not holders(), f"Expected no copy of the address in an index; got {holders()}"


run(case)
