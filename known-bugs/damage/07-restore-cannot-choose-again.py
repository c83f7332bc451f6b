"""The main store is lost. The first start on the restored copy forgets --log-store. The operator does as the runbook says:
"To choose again, copy the backup again", and gives the log's copy. --control: the flag is given at the first start."""
import shutil
import pyarrow as pa
from rig import CONTROL, Rig, attempt, run
row = lambda key: pa.table({"id": [key]})
def main():
    with Rig() as rig:
        f = rig.folder
        old = rig.node("old", "both", [f"--log-store={f}/log"], heap=300).wait()
        old.create("t", {"id": "string"}, ["id"]); old.write("t", row("a"))
        old.process.terminate(), old.process.wait()
        shutil.copytree(f / "store", f / "b-store"), shutil.copytree(f / "log", f / "b-log")
        shutil.rmtree(f / "store")
        def restore():
            for name in ("store", "log"):
                shutil.rmtree(f / f"{name}2", ignore_errors=True); shutil.copytree(f / f"b-{name}", f / f"{name}2")
        restore()
        if not CONTROL:
            one = rig.node("one", "both", heap=300, store=f / "store2").wait()
            one.process.terminate(), one.process.wait()
        restore()
        two = rig.node("two", "both", [f"--log-store={f}/log2"], heap=300, store=f / "store2")
        try: two.wait(60)
        except RuntimeError as error:
            print(error); return 1
        print(two.scan("t")[1].to_pylist()); return 0
run(main)
