"""A commit of files is delayed between a server and the sequencer. Its repeat gets 400 while the lake is briefly away, and the first copy then commits.
With --control the lake stays."""
import os, threading
import pyarrow as pa, pyarrow.parquet as pq
from case import *
from rig import HOLD, OPEN


def main(cluster):
    first, stop = cluster.servers[0], threading.Event()
    must(first, "POST", "/v1/tables", {"name": "t", "columns": COLUMNS})
    write(first, 0)
    time.sleep(2)
    sequencer = cluster.sequencer("t")
    follower = next(node for node in cluster.servers if node is not sequencer)

    def commit(key):
        pq.write_table(pa.table({"id": [key], "postcode": ["A"]}), f"{cluster.lake}/{key}.parquet")
        return "POST", "/v1/tables/t/commits", {"request_id": f"job-{key}", "files": [f"{cluster.lake}/{key}.parquet"]}

    def ingest():
        while not stop.wait(0.05):
            write(sequencer, 0)

    must(follower, *commit(1))
    threading.Thread(target=ingest, daemon=True).start()
    request = commit(7)
    cluster.link(follower.number, sequencer.number, HOLD)
    lost = call(follower.port, *request, timeout=1.5)[0]
    assert lost == 0, lost
    if not CONTROL:
        os.rename(cluster.lake, cluster.lake + ".away")
    status, body, _ = call(sequencer.port, *request)
    if not CONTROL:
        os.rename(cluster.lake + ".away", cluster.lake)
    cluster.link(follower.number, sequencer.number, OPEN)
    time.sleep(3)
    stop.set()
    rows = [row["id"] for row in must(sequencer, "GET", "/v1/tables/t/rows")["rows"]].count(7)
    print(f"The repeat got {status} {body}, and the table has its row {rows} times")
    return status in (400, 409) and rows > 0 or rows > 1


run(main, servers=2, workers=0)
