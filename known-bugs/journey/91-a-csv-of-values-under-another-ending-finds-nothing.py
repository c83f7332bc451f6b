"""`--values-from` reads a CSV whose name ends in `.txt` as literal values, and the lookup misses its row. --control names it `.csv`."""

# Fixed.

from rig import CONTROL, attempt, run


def case(site):
    node = site.node()
    node.create("t", {"email": "string", "name": "string"})
    node.index("t", "email", "email")
    node.write("t", {"email": ["ann@example.com"], "name": ["Ann"]})
    values = site.folder / ("people.csv" if CONTROL else "people.txt")
    values.write_text("email,name\nann@example.com,Ann\n")
    got = attempt(lambda: node.cli("lookup", "t", "email", "--values-from", values, "--format", "csv"))
    return "ann@example.com" in got or (got.startswith("error") and not CONTROL), f"expected Ann's row or a refusal, got {got!r}"


run(case)
