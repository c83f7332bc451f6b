"""An imported file whose key page needs over a third of the heap stops all settling and compaction, and cannot be given up.

With --control the file has the same rows in pages of the usual size.
"""
import pyarrow as pa, pyarrow.parquet as pq
from rig import CONTROL, Rig, attempt, run, warnings

T = "/v1/tables/events"


def main():
    with Rig() as rig:
        node = rig.node("node", "both", heap=300).wait()
        node.create("events", {"id": "string"}, ["id"])
        path = rig.lake / "one-page.parquet"
        pages = {} if CONTROL else {"data_page_size": 1 << 30, "max_rows_per_page": 10**7}
        pq.write_table(pa.table({"id": [f"{n:0120}" for n in range(1_000_000)]}), path, use_dictionary=False, compression="zstd", **pages)
        committed = attempt(lambda: node.commit("events", files=[str(path)]))
        print("import:", committed)
        if isinstance(committed, str):
            return 0
        for value in range(10):
            node.write("events", pa.table({"id": [f"new{value}"]}))
        print("compact:", attempt(lambda: node.post(T + "/compact", timeout=40) and "done"))
        files = node.get(T)["files"]
        print("files:", files)
        if files > 4:
            print("give up:", attempt(lambda: node.post(T + "/repair", {"give_up": [str(path)]}, timeout=40) and "done"))
        warnings(node)
        return int(files > 4)


run(main)
