"""One small object is lost: the sidecar of an unsettled commit, or a shard of the delete log. The whole table is unreadable for good, and `repair` says that all is well.

With --control the commit's data file is lost instead, which `repair --give-up` mends.
"""
import time
import pyarrow as pa
from rig import CONTROL, Rig, attempt, run


def rows(keys, value):
    return pa.table({"id": [f"k{k}" for k in keys], "v": [value] * len(keys)})


def main():
    with Rig() as rig:
        node = rig.node("node", "both").wait()
        lost = {}
        for table, ending in {"data": "parquet"}.items() if CONTROL else {"sidecar": "part", "log": "deaths"}.items():
            folder = rig.store / "tables" / node.create(table, {"id": "string", "v": "long"}, ["id"])["id"]
            node.write(table, rows(range(100_000), 0))
            node.index(table, "by_id", ["id"])
            node.post(f"/v1/tables/{table}/compact")
            node.post(f"/v1/tables/{table}/clean", {"retain_seconds": 0})
            node.write(table, rows(range(40_000 if table == "log" else 1), 1))
            end = time.time() + 50
            while not (found := list(folder.rglob(f"[!.]*.{ending}"))) and time.time() < end:
                time.sleep(0.2)
            time.sleep(2 if table == "log" else 0)
            lost[table] = max(found, key=lambda path: path.stat().st_mtime_ns)
        node.kill()
        for path in lost.values():
            path.unlink()
        node.start()
        node.wait()
        broken = 0
        for table, path in lost.items():
            T, name = f"/v1/tables/{table}", str(path.relative_to(rig.store))
            print(f"-- lost {name}")
            print("compact:", attempt(lambda: node.post(T + "/compact") and "done"))
            repaired = attempt(lambda: node.post(T + "/repair") and "done")
            print("repair:", repaired)
            print("give up:", attempt(lambda: node.post(T + "/repair", {"give_up": [name]}) and "done"))
            if table == "sidecar":
                print("give up its data file:", attempt(lambda: node.post(T + "/repair", {"give_up": [name[:-4] + "parquet"]}) and "done"))
            node.write(table, rows(range(100_000), 2))
            attempt(lambda: node.post(T + "/clean", {"retain_seconds": 0}))
            count = attempt(lambda: len(node.scan(table)[1]))
            print("scan, after every row was written again:", count)
            broken += count != 100_000
        return int(broken > 0)


run(main)
