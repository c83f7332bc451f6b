"""Once lookups have filled a node's cache, a build that needs one large page retries "other work has the memory" with no end, on an idle node.

With --control there are no lookups before the build.
"""
import os, time
import pyarrow as pa, pyarrow.parquet as pq
from rig import CONTROL, Rig, attempt, run, warnings


def main():
    with Rig() as rig:
        node = rig.node("node", "both", heap=1024).wait()
        other, large = rig.lake / "other.parquet", rig.lake / "large.parquet"
        pq.write_table(pa.table({"id": range(200_000), "text": [os.urandom(300).hex() for _ in range(200_000)]}), other, use_dictionary=False, data_page_size=1 << 16, write_batch_size=50, write_page_index=True)
        pq.write_table(pa.table({"v": [f"{n:052}" for n in range(10**6)]}), large, use_dictionary=False, compression="zstd", data_page_size=1 << 30, max_rows_per_page=10**7)
        for name, path, columns in (("other", other, {"id": "long", "text": "string"}), ("large", large, {"v": "string"})):
            node.create(name, columns)
            node.commit(name, files=[str(path)])
        node.index("other", "by_id", ["id"], include=["text"])
        node.kill()
        node = rig.node("small", "both", ["--cache-mib=110"], heap=220).wait()
        for key in [] if CONTROL else range(0, 200_000, 200):
            for _ in range(1):
                node.post("/v1/tables/other/indexes/by_id/lookup", {"in": list(range(key, key + 200, 5))})
        state, end = node.post("/v1/tables/large/indexes", {"name": "by_v", "columns": ["v"]}), time.time() + 60
        while state["state"] == "building" and time.time() < end:
            state = node.get("/v1/tables/large/indexes/by_v?wait_ms=1000")
        print(state["state"], state["reason"], "rows done:", state["rows_done"])
        warnings(node, 2)
        return int(state["state"] == "building")


run(main)
