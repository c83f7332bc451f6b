"""A purge of a table with no key says that nothing is left, while a registered file still holds the erased row.

Compaction had joined the small registered files, as it does by itself, and they had expired, before the row was deleted by a
condition.
--control deletes the row before they are joined.
"""

from rig import CONTROL, run


def case(site):
    node = site.node()
    node.create("events", {"id": "long", "person": "string"})
    node.write("events", {"id": [0], "person": ["Zoe"]})
    files = [site.put(f"{number}.parquet", {"id": [number, number + 10], "person": [name, "Other"]}) for number, name in enumerate(["Ann", "Bob"], 1)]
    for file in files:
        node.commit("events", files=[file.as_uri()])
    if not CONTROL:
        node.cli("compact", "events")
        node.cli("clean", "events", "--retain", "0s")  # Or an hour passes.

    node.cli("delete", "events", "--column", "person", "Ann")
    node.cli("compact", "events", "--purge")
    said = node.cli("clean", "events", "--purge", "--retain", "0s") + node.cli("unerased", "events", "--imported")
    assert len(node.rows("events")) == 4 and files[0].exists()
    return str(files[0]) in said, f"expected {files[0].name}, which holds Ann, to be named, got {said!r}"


run(case)
