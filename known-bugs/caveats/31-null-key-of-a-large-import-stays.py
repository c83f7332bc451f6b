"""A large first import with no statistics brings a row whose key is null, and neither its key nor a condition deletes it.

--control writes statistics, so the import is refused.
"""

import uuid

import numpy as np
import pyarrow as pa
from rig import CONTROL, attempt, run

ROWS = 2_200_000


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "n": "long"}, key=["id"])
    numbers = np.arange(ROWS)
    file = site.put("a.parquet", {"id": pa.array(numbers, mask=numbers == 7), "n": numbers}, write_statistics=CONTROL)
    if refusal := attempt(lambda: node.import_file("t", file)):
        return True, f"the import was refused: {refusal}"
    node.index("t", "n", "n")
    print("before:", attempt(lambda: node.lookup("t", "n", equals=7)))
    print("by key:", attempt(lambda: node.write("t", {"id": pa.array([None], pa.int64())}, "deletes")))
    print("by condition:", attempt(lambda: node.insist("POST", "/v1/tables/t/deletes", {"request_id": uuid.uuid4().hex, "column": "id", "is_null": True})))
    got = attempt(lambda: node.lookup("t", "n", equals=7))
    print("upsert:", attempt(lambda: node.write("t", {"id": [9], "n": [-1]})))
    print("compact:", attempt(lambda: node.call("POST", "/v1/tables/t/compact", {})))
    print("replaced:", attempt(lambda: node.lookup("t", "n", equals=9)), attempt(lambda: node.lookup("t", "n", equals=10)))
    return got == [], f"expected a refusal or no row, got {got}"


run(case)
