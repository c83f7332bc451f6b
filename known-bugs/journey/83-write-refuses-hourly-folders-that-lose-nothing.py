"""`write` refuses files with every column of a table with no key, if they lie in day=D/hour=H/ and `hour` is no column.

--control writes them one by one.
"""

from rig import CONTROL, attempt, run


def case(site):
    def write(*files):
        return " ".join(attempt(lambda: node.cli("write", "t", *files)).split())

    node = site.node()
    node.create("t", {"id": "long", "day": "date", "at": "timestamp"})
    files = []
    for hour in (10, 11):
        files.append(site.lake / f"logs/day=2027-01-05/hour={hour}/a.csv")
        files[-1].parent.mkdir(parents=True)
        files[-1].write_text(f"id,day,at\n{hour},2027-01-05,2027-01-05T{hour}:00:00\n")
    said = [write(file) for file in files] if CONTROL else write(*files)
    got = len(node.rows("t"))
    return got == 2, f"expected 2 rows, got {got} after: {said}"


run(case)
