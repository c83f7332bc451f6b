"""A `write` token with table patterns takes in, and reads, the file of a hidden table that is dropped while its rows are kept.

Only an administrator of that name may read those rows, and the token must not take a file that a hidden table has taken.
--control does not drop the table.
"""

from rig import CONTROL, attempt, run

CLUSTER, LIMITED = "c" * 24, "l" * 24


def case(site):
    def call(token, *request):
        return node.insist(*request, headers={"Authorization": f"Bearer {token}"})

    (site.folder / "token").write_text(CLUSTER)
    (site.folder / "access").write_text(f"job write {LIMITED} open\n")
    node = site.node(f"--token-file={site.folder}/token", f"--access-file={site.folder}/access")
    commit = {"request_id": "load", "files": [site.put("salaries/1.parquet", {"v": ["hidden"]}).as_uri()]}
    for table in "salaries", "open":
        call(CLUSTER, "POST", "/v1/tables", {"name": table, "columns": [{"name": "v", "type": "string"}]})
    call(CLUSTER, "POST", "/v1/tables/salaries/commits", commit)
    if not CONTROL:
        call(CLUSTER, "DELETE", "/iceberg/v1/namespaces/default/tables/salaries")
        assert call(CLUSTER, "GET", "/v1/tables/salaries/dropped")["tables"]
    said = attempt(lambda: call(LIMITED, "POST", "/v1/tables/open/commits", commit))
    rows = call(LIMITED, "GET", "/v1/tables/open/rows")["rows"]
    return not rows, f"expected 403 and no rows, got {said} and {rows}"


run(case)
