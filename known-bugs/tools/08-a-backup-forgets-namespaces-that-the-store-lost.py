"""The store loses the newest record of namespaces, which the runbook says to put back. The next backup succeeds, and deletes its sound copy.

A restore then has no such namespace, and shows no damage. The control loses nothing.
"""
# Fixed.

from kit import back_up, start, trial, tried
from rig import CONTROL, run
from rig.nodes import tag


def case(site):
    node, place = start(site), site.folder / "backups/b"
    node.insist("POST", "/iceberg/v1/namespaces", {"namespace": ["sales"], "properties": {"owner": "ann"}}, headers=tag())
    back_up(node, place)
    held = max(place.glob("catalog/@namespaces/*"))
    node.stop()
    if not CONTROL:
        (site.store / held.relative_to(place)).unlink()
    live = tried(lambda: node.start().call("GET", "/iceberg/v1/namespaces/sales"))
    second = tried(lambda: {name: value for name, value in back_up(node, place).items() if name.endswith("objects")})
    node.stop()
    got = tried(lambda: trial(site, place).insist("GET", "/iceberg/v1/namespaces/sales")["properties"]["owner"])
    return got == "ann", f"expected the backup to keep the namespace. The cluster said {live}, the second run gave {second}, and a trial gives {got}"


run(case)
