"""Release 461ac376 joins and forgets two registered files of a table with no key. After an upgrade, a row of one is erased,
and the purge does not name that file.

With --control this release joins them.
"""
# Fixed.

from rig import CONTROL, run


def case(site):
    node = site.node(release=None if CONTROL else "461ac376")
    node.create("t", {"person": "string"})
    node.write("t", {"person": ["Zoe"]})
    files = [site.put(f"{name}.parquet", {"person": [name, "Other"]}) for name in ("Ann", "Bob")]
    for file in files:
        node.commit("t", files=[file.as_uri()])
    node.cli("compact", "t")
    node.cli("clean", "t", "--retain", "0s")
    node = node.upgraded()
    node.cli("delete", "t", "--column", "person", "Ann")
    node.cli("compact", "t", "--purge")
    said = node.cli("clean", "t", "--purge", "--retain", "0s") + node.cli("unerased", "t", "--imported")
    return str(files[0]) in said, f"expected {files[0].name} to be named, got {said!r}"


run(case)
