"""One JSON body of 80 MiB for `T/input/check` runs a server of 1 GiB out of memory.

Every other JSON route refuses it with 413 at once. The route has the limits of uploads, which are 4 GiB and no claim on the heap,
since uploads stream. But it reads and parses its whole body. The promise is that a body of over 1 MiB gets 413 on such a route.
--control sends the same body to `T/commits`.
"""

from kit import ask, bearer, ran_out, start
from rig import CONTROL, run


def case(site):
    node = start(site, heap_mib=1024, access="job write token-of-job t\n")
    node.create("t", {"id": "long"})
    body = b'{"parts":[' + b'"a",' * (20 << 20) + b'"a"]}'
    got = ask(node, "POST", "/v1/tables/t/" + ("commits" if CONTROL else "input/check"), data=body, headers=bearer("token-of-job"))
    died = ran_out(node)
    return got.startswith("413") and not died, f"expected 413, got {got[:100]} (out of memory: {died})"


run(case)
