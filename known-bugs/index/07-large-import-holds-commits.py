#!/usr/bin/env python3
"""One commit of 250,000 files to a table with eight indexes holds the table's lock, and so another writer, for over a second.

With --control that commit has 500 files.
"""
import os, sys, threading, time
import pyarrow as pa
from tm import Cluster

FILES, COLUMNS = 500 if "--control" in sys.argv else 250_000, "abcdefgh"
ROW = pa.table({name: [1] for name in COLUMNS})

with Cluster(server_heap=3072) as cluster:
    cluster.create("t", dict.fromkeys(COLUMNS, "long"))
    for name in COLUMNS:
        cluster.index("t", name, [name])
    links = [cluster.lake / f"{n}.parquet" for n in range(FILES)]
    for n, link in enumerate(links):
        if n % 30_000 == 0:
            original = cluster.file(ROW).removeprefix("file://")
        os.link(original, link)
    cluster.write("t", ROW)
    body = {"request_id": "large", "files": [link.as_uri() for link in links]}
    replies = []
    large = threading.Thread(target=lambda: replies.append(cluster.call("POST", "/v1/tables/t/commits", body, timeout=300)))
    large.start()
    longest = 0
    while large.is_alive():
        part, start = cluster.part("t", ROW), time.monotonic()
        cluster.commit("t", parts=[part])
        longest = max(longest, time.monotonic() - start)
        time.sleep(0.05)
print(f"Expected every small commit to take under a second; the longest took {longest:.2f} s")
sys.exit(2 if not replies else int(longest > 1))
