"""A purge of a table with no key does not name a registered file that holds the erased row, if compaction joined it below feature level 5.

--control runs at level 5.
"""

from rig import CONTROL, run


def case(site):
    node = site.node(f"--feature-level={5 if CONTROL else 4}")
    node.create("t", {"id": "long", "person": "string"})
    node.write("t", {"id": [0], "person": ["Zoe"]})
    for name in "Ann", "Bob":
        node.commit("t", files=[site.put(f"{name}.parquet", {"id": [1, 2], "person": [name, "Other"]}).as_uri()])
    node.insist("POST", "/v1/tables/t/compact", {})
    node.insist("POST", "/v1/tables/t/clean", {"retain_seconds": 0})

    node.insist("POST", "/v1/tables/t/deletes", {"request_id": "erase", "column": "person", "equals": "Ann"})
    node.insist("POST", "/v1/tables/t/compact", {"purge": True})
    node.insist("POST", "/v1/tables/t/clean", {"purge": True, "retain_seconds": 0})
    assert len(node.rows("t")) == 4
    left = node.insist("GET", "/v1/tables/t/unerased?only=imported")["left"]
    return "Ann.parquet" in str(left), f"expected Ann.parquet to be named, got {left}"


run(case)
