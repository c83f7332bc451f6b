"""Bit rot under MinIO in one run of a record-key index: it is never rebuilt, lookups get 503, and settling and compaction stop.

With --control the same object is overwritten with damaged bytes through S3, which is repaired as documented.
"""
import os, time
import pyarrow as pa
from rig import CONTROL, Rig, attempt, encode, run, warnings

T = "/v1/tables/events"


def main():
    with Rig() as rig:
        port, s3 = rig.minio("store", "lake")
        rig.store, rig.options = f"s3://store/t?endpoint=http://127.0.0.1:{port}", ["--allow=s3://lake"]
        node = rig.node("node", "both", heap=512).wait()
        node.create("events", {"id": "string"}, ["id"])
        keys = [os.urandom(16).hex() for _ in range(100_000)]
        s3.put_object(Bucket="lake", Key="a.parquet", Body=encode(pa.table({"id": keys})))
        node.commit("events", files=["s3://lake/a.parquet"])
        assert node.index("events", "by_id", ["id"])["state"] == "ready"
        node.post(T + "/clean")
        node.kill()
        runs = [o for o in s3.list_objects_v2(Bucket="store")["Contents"] if "/work/" in o["Key"] and o["Size"] > 200_000]
        (name,) = [o["Key"] for o in runs]
        if CONTROL:
            data = s3.get_object(Bucket="store", Key=name)["Body"].read()
            s3.put_object(Bucket="store", Key=name, Body=data[:5000] + b"\0" * 8 + data[5008:])
        else:
            (stored,) = (rig.folder / f"minio{port}/store/{name}").glob("*/part.1")
            with open(stored, "r+b") as file:
                file.seek(5000)
                file.write(b"\0" * 8)
        node = rig.node("fresh", "both", heap=512).wait()
        for n in range(5):
            node.write("events", pa.table({"id": keys[n * 2000:][:2000]}))
        for _ in range(5):  # The first request to meet damage may fail with it.
            compacted = attempt(lambda: node.post(T + "/compact", timeout=45) and "done")
            if "damaged" not in compacted:
                break
            time.sleep(2)
        count = attempt(lambda: len(node.post(T + "/indexes/by_id/lookup", {"in": keys[-5000:]}, timeout=40)["rows"]))
        print("compact:", compacted, "\nlookup of 5000 keys:", count, "\nindex:", node.get(T + "/indexes/by_id"))
        warnings(node)
        return int(compacted != "done" or count != 5000)


run(main)
