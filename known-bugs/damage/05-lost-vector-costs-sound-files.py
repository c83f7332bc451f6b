"""One pack of deletion vectors is lost. `repair` finds nothing wrong, and `compact` advises giving up the sound files that it belongs to.

With --control nothing is lost.
"""
import re
import pyarrow as pa, pyarrow.parquet as pq
from rig import CONTROL, Failed, Rig, attempt, run

T = "/v1/tables/events"


def main():
    with Rig() as rig:
        node = rig.node("node", "both").wait()
        node.create("events", {"id": "long"}, ["id"])
        files = [str(rig.lake / f"{n}.parquet") for n in range(2)]
        for n, file in enumerate(files):
            pq.write_table(pa.table({"id": range(n * 600_000, (n + 1) * 600_000)}), file)
        node.commit("events", files=files)
        node.write("events", pa.table({"id": [1, 600_001]}), "deletes")
        node.post(T + "/compact")
        node.post(T + "/clean", {"retain_seconds": 0})
        node.kill()
        packs = list(rig.store.glob("tables/*/work/[!.]*"))
        print("work objects:", [(path.suffix, path.stat().st_size) for path in packs])
        for path in [] if CONTROL else packs[:1]:
            path.unlink()
        node.start()
        node.wait().write("events", pa.table({"id": [2, 600_002]}), "deletes")
        try:
            advice = node.post(T + "/compact") and ""
        except Failed as error:
            advice = error.text
        print("compact:", advice or "done")
        print("repair:", attempt(lambda: node.post(T + "/repair") and "done"))
        named = re.findall(r"\(for (\S+?)\)", advice)
        if named and "--give-up" in advice:
            print("give up, as advised:", attempt(lambda: node.post(T + "/repair", {"give_up": named}) and "done"))
        count = attempt(lambda: len(node.scan("events")[1]))
        print("rows:", count, "of 1199996")
        return int(isinstance(count, int) and count < 1_199_996)


run(main)
