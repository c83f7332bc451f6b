"""One commit of 250,000 files to a table with eight indexes holds the table's lock, and so another writer, for over a second.

With --control that commit has 500 files.
"""

# Fixed.

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, run

FILES, COLUMNS = 500 if CONTROL else 250_000, "abcdefgh"
ROW = {name: [1] for name in COLUMNS}


def case(site):
    server = site.node(role="server", heap_mib=3072)
    site.node(role="worker", heap_mib=1024)
    server.create("t", dict.fromkeys(COLUMNS, "long"))
    for name in COLUMNS:
        server.index("t", name, name)
    links = [site.lake / f"{n}.parquet" for n in range(FILES)]
    for n, link in enumerate(links):
        if n % 30_000 == 0:
            original = site.put(f"original-{n}.parquet", ROW)
        os.link(original, link)
    server.write("t", ROW)
    large = ThreadPoolExecutor(1).submit(server.commit, "t", files=[link.as_uri() for link in links])
    longest = 0
    while not large.done():
        part, start = server.part("t", ROW), time.monotonic()
        server.commit("t", parts=[part])
        longest = max(longest, time.monotonic() - start)
        time.sleep(0.05)
    large.result()
    return longest <= 1, f"expected every small commit to take under a second, and the longest took {longest:.2f} s"


run(case)
