"""A Spark stream meets a file with ms timestamps, and the prescribed purge does not help. --control commits microseconds."""
import pyarrow as pa
from rig import CONTROL, Refused, Rig, main

def case():
    with Rig() as rig:
        rig.start_spark()
        rig.create("t", {"id": "long", "ts": "timestamptz"})
        rows = lambda i, unit: {"id": [i], "ts": pa.array([1000], pa.timestamp(unit, "UTC"))}
        rig.write("t", rows(1, "us"))
        for s in ("=org.apache.iceberg.spark.SparkCatalog", ".type=rest", f".uri={rig.url}/iceberg", ".warehouse=streams"):
            rig.sql("SET spark.sql.catalog.st" + s)
        print("first:", rig.stream("st.default.t", "c"))
        rig.commit("t", files=[rig.put("a.parquet", rows(2, "us" if CONTROL else "ms")).as_uri()])
        def stream():
            try:
                return sorted(int(r[0]) for r in rig.stream("st.default.t", "c"))
            except Refused as e:
                return "error " + " ".join(str(e).split())[:700]
        got = stream()
        print("before the purge:", got)
        if not (isinstance(got, str) and "purge" in got):
            return got == [2] or not CONTROL and isinstance(got, str), f"got {got}"
        print(rig.cli("compact", "t", "--purge"))
        rig.write("t", rows(3, "us"))
        rig.sql("REFRESH TABLE st.default.t")
        print("batch read:", rig.sql("SELECT id FROM st.default.t"))
        got = stream()
        return got == [2, 3] or isinstance(got, str) and "purge" not in got, f"expected [2, 3] after the purge, got {got}"
main(case)
