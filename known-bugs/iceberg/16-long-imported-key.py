"""An imported row whose key has over 64 KiB cannot be deleted. --control uses 60,000 bytes."""
from rig import CONTROL, Refused, Rig, main

def case():
    key = "k" * (60000 if CONTROL else 70000)
    with Rig() as rig:
        rig.put("t/a.parquet", {"id": ["a", "b", key], "v": [1, 2, 3]})
        try:
            rig.cli("import", "t", rig.lake / "t", "--key=id")
        except Refused as e:
            return "64" in str(e), "import refused: " + str(e)[:200]
        for what in (lambda: rig.write("t", {"id": ["a"], "v": [9]}), lambda: rig.write("t", {"id": [key]}, "deletes"),
                     lambda: rig.cli("compact", "t", "--purge")):
            try:
                print(what())
            except Refused as e:
                print("error:", str(e)[:300])
        got = sorted(r["v"] for r in rig.rows("t"))
        return got == [2, 9], f"expected [2, 9], got {got}"
main(case)
