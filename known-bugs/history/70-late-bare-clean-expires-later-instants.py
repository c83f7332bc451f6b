"""A late copy of a `clean` with `retain_seconds` and no header expires instants that came after its first copy.

--control sends Tidemark-Seen.
"""

# Fixed.

from rig import CONTROL, attempt, run


def case(site):
    def clean():
        return node.insist("POST", "/v1/tables/t/clean", {"retain_seconds": 0}, headers=headers)

    node = site.node()
    node.create("t", {"id": "long"})
    headers = node.seen("t") if CONTROL else {}
    first = attempt(clean)
    if not CONTROL and "Tidemark-Seen" not in str(first):
        return False, f"expected a refusal that names Tidemark-Seen, got {first}"
    assert not CONTROL or "oldest_instant" in first, first
    node.write("t", {"id": [1]})
    instant = node.call("GET", "/v1/tables/t")["instant"]
    node.write("t", {"id": [2]})
    attempt(clean)
    got = attempt(lambda: node.rows("t", at=instant))
    return got == [{"id": 1}], f"expected the first row at instant {instant}, got {got}"


run(case)
