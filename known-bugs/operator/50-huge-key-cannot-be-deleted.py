"""An imported key of over 16 MiB cannot be deleted. --control has a key of 1 MiB."""

from rig import CONTROL, attempt, run


def case(site):
    key = "k" * ((1 if CONTROL else 17) << 20)
    node = site.node(heap_mib=3072)
    node.create("t", {"id": "string", "n": "long"}, key=["id"])
    node.import_file("t", site.put("a.parquet", {"id": ["short", key], "n": [1, 2]}))
    deleted = attempt(lambda: node.write("t", {"id": [key]}, "deletes"))
    left = len(node.rows("t", columns="n"))
    return left == 1, f"expected 1 row after the delete, got {left}, and from the delete {deleted}"


run(case)
