"""A person is purged from an imported table on S3, and the released original is deleted, as the runbook says.

`unerased` then names nothing, and the node's disk cache still has the row. The control purges a second time.
"""
# Fixed.

import random
import string

from kit import clean, client, compact, folder_of, holders, index, parquet, start, time
from rig import CONTROL, run
from rig.s3 import Minio


def case(site):
    minio, chance = Minio(site), random.Random(1)
    s3 = client(minio)
    s3.create_bucket(Bucket="lake")
    node = start(site, "--allow=s3://lake/", store="s3://bucket/tidemark", environment=minio.direct())
    mails = ["".join(chance.choices(string.ascii_lowercase, k=24)) for _ in range(20_000)]
    rows = {"id": range(len(mails)), "mail": mails}
    s3.put_object(Bucket="lake", Key="t/a.parquet", Body=parquet(rows, compression="none", use_dictionary=False, data_page_size=4096, write_page_index=True))
    node.cli("import", "t", "s3://lake/t/", "--key=id")
    index(node, "t", "id", ["id"], layout="hash")
    for _ in range(60):
        node.lookup("t", "id", equals=chance.randrange(len(mails)))
        time.sleep(0.03)
    if not holders([mails[7]], folder_of(node)):
        raise RuntimeError("The lookups have not filled the cache")
    node.write("t", {"id": [7]}, "deletes")
    compact(node, "t", True)
    for holder in clean(node, "t", True)["left"]:
        if holder["reason"] == "released":
            s3.delete_object(Bucket="lake", Key=holder["location"].removeprefix("s3://lake/"))
    if CONTROL:
        clean(node, "t", True)
    time.sleep(5)
    left, found = node.call("GET", "/v1/tables/t/unerased")["left"], holders([mails[7]], folder_of(node))
    return bool(left) or not found, f"expected the row to be gone, or its holder named. `unerased` names {left}, and the row is in {found}"


run(case)
