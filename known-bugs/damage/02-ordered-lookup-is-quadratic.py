"""A lookup of one frequent value in index order takes time that grows with the square of its rows.

With --control it asks for address order, which is the same order for one value.
"""
import time
import numpy as np, pyarrow as pa, pyarrow.parquet as pq
from rig import CONTROL, Rig, run


def main():
    with Rig() as rig:
        node = rig.node("node", "both", heap=1024).wait()
        took = {}
        for millions in (1, 8):
            name, path = f"t{millions}", rig.lake / f"{millions}.parquet"
            pq.write_table(pa.table({"status": np.ones(millions * 10**6, "int64")}), path)
            node.create(name, {"status": "long"})
            node.commit(name, files=[str(path)])
            assert node.index(name, "by_status", ["status"])["state"] == "ready"
            for order in ("address", "address" if CONTROL else "index"):
                start = time.time()
                reply = node.call("POST", f"/v1/tables/{name}/indexes/by_status/lookup", {"equals": 1, "order": order}, headers={"Accept": "text/csv"}, timeout=300)
                took.setdefault(millions, []).append(time.time() - start)
                assert reply.content.count(b"\n") == millions * 10**6 + 1
                print(f"{millions} million rows in {order} order: {took[millions][-1]:.1f} s", flush=True)
        return int(took[8][1] > 5 * took[8][0] and took[8][1] > 16 * took[1][1])


run(main)
