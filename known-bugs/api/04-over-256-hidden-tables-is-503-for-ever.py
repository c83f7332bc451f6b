"""With over 256 hidden tables, a token with table patterns gets 503 `unavailable` for every file in place, and not the refusal that is
meant.

The server makes a `forbidden` error that names the limit and the way round it, and then replaces it by "Cannot tell whether the file
is another table's". 503 means "try again", so clients repeat until their patience ends, and a commit's outcome counts as unknown. The
promise is that input past a stated limit gets a clear refusal.
--control has 256 hidden tables, and the commit succeeds.
"""

from concurrent.futures import ThreadPoolExecutor

from kit import ask, bearer, start
from rig import CONTROL, run


def case(site):
    node = start(site, access="job write token-of-job mine\n")
    node.create("mine", {"id": "long"})
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda i: node.create(f"other_{i}", {"id": "long"}), range(256 if CONTROL else 257)))
    commits = [{"request_id": f"load-{n}", "files": [site.put(f"mine/{n}.parquet", {"id": [n]}).as_uri()]} for n in range(5)]
    got = [ask(node, "POST", "/v1/tables/mine/commits", commit, headers=bearer("token-of-job")) for commit in commits]
    return got[-1].startswith(("200", "403")), f"expected a commit or 403 forbidden, got {[reply[:3] for reply in got]}: {got[-1]}"


run(case)
