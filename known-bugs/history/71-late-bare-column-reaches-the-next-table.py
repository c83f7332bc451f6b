"""A late copy of a request with no header that adds a column adds it to the next table of the name too.

--control sends Tidemark-Seen.
"""

from rig import CONTROL, attempt, run


def case(site):
    def add_column():
        return node.insist("POST", "/v1/tables/t/columns", {"name": "depot", "type": "string"}, headers=headers)

    node = site.node()
    node.create("t", {"id": "long"})
    node.write("t", {"id": [0]})
    headers = node.seen("t") if CONTROL else {}
    add_column()
    node.insist("DELETE", "/v1/tables/t", headers=node.seen("t"))
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    attempt(add_column)
    got = node.rows("t")
    return got == [{"id": 1}], f"expected only the column id, got {got}"


run(case)
