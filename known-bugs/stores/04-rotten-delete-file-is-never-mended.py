"""A rotten delete file in iceberg/ fails Iceberg readers through repair, purge and restart. --control leaves it whole."""

import sys

sys.path.insert(0, "known-bugs/operator")
from opskit import CONTROL, run
from pyiceberg.catalog import load_catalog


def case(site):
    def read():
        try:
            return load_catalog("t", type="rest", uri=node.url + "/iceberg").load_table("default.t").scan().to_arrow().num_rows
        except Exception as error:
            return repr(error)[:200]

    node = site.node("node").start()
    node.create("t", key="id", id="long", v="string")
    file = site.put("a.parquet", __import__("pyarrow").table({"id": range(1000), "v": ["x"] * 1000}))
    node.commit("t", files=[file.as_uri()])
    node.write("t", [{"id": n} for n in range(0, 100, 7)], "deletes")
    assert read() == 985
    (deletes,) = site.store.glob("tables/*/iceberg/*/*deletes-*.parquet")
    if not CONTROL:
        data = bytearray(deletes.read_bytes())
        data[60] ^= 1
        deletes.write_bytes(data)
    repaired = node.cli("repair", "t")
    given_up = "" if CONTROL else node.cli("repair", "t", "--give-up", deletes)
    node.post("t", "clean", {"purge": True, "retain_seconds": 0})
    node.stop()
    node.start()
    got = read()
    return got == 985, f"Expected 985 rows; got {got}\nrepair: {repaired}\n--give-up: {given_up}"


run(case)
