"""One commit of 54 MB, whose three malformed parts are `a+a+a+...`, runs a server of 1 GiB out of memory.

A body's claim counts its JSON values. But each `+` in a part begins another part, and they are all split before the first is looked
at. The promise is that a body within the limit of 64 MiB gets 400, 413 or 503.
--control has `-` in place of `+`.
"""

from kit import ask, bearer, ran_out, start
from rig import CONTROL, run


def case(site):
    node = start(site, heap_mib=1024, access="job write token-of-job t\n")
    node.create("t", {"id": "long"})
    parts = [("a-" if CONTROL else "a+") * 9_000_000] * 3
    got = ask(node, "POST", "/v1/tables/t/commits", {"request_id": "load-1", "parts": parts}, headers=bearer("token-of-job"))
    died = ran_out(node)
    return got.startswith("4") and not died, f"expected a refusal, got {got[:100]} (out of memory: {died})"


run(case)
