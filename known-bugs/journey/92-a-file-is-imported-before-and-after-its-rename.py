"""A folder's import takes a complete file under an unusual temporary name, and the next takes its row again after the rename.

--control has a usual temporary name.
"""

# Fixed.

from rig import CONTROL, attempt, run


def case(site):
    node = site.node(role="server")
    site.put("days/a.parquet", {"id": [1]})
    unfinished = site.put("days/b.parquet" + (".tmp" if CONTROL else ".tmp.1234"), {"id": [2]})
    first = attempt(lambda: node.cli("import", "t", unfinished.parent))
    if first.startswith("error") and (CONTROL or unfinished.name not in first):
        return False, f"expected an import, or a refusal that names the unusual file, got {first}"
    unfinished.rename(unfinished.with_name("b.parquet"))
    attempt(lambda: node.cli("import", "t", unfinished.parent))
    files = node.call("GET", "/v1/tables/t")["files"]
    return files == 2, f"expected 2 files, got {files}, and a scan gives {attempt(lambda: node.rows('t'))}"


run(case)
