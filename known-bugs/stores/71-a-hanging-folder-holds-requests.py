"""Every call to a folder store hangs, as on a lost mount. A pipe in the place of its claim stands in for that.
--control: the claim is only gone."""

import os

from rig import CONTROL, run


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    commit = {"request_id": "1", "parts": [node.part("t", {"id": [1]})]}
    seen = node.seen("t")
    claim = site.store / "layout/claim"
    os.mkfifo(site.folder / "pipe")
    if CONTROL:
        claim.unlink()
    else:
        (site.folder / "pipe").replace(claim)
    got = node.status("POST", "/v1/tables/t/commits", commit, timeout=20, headers=seen)
    return got == 503, f"expected 503 after about 10 s, got {got}"


run(case)
