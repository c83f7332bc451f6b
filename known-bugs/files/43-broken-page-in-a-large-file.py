"""A file of over 4 MiB with a broken page is imported, and scans then fail. --control has a small file, which is refused."""

import pyarrow.parquet as pq
import requests
from cluster import CONTROL, run


def case(cluster):
    rows = range(1000 if CONTROL else 400_000)
    file = cluster.put("a.parquet", {"id": rows, "amount": rows}, compression="none", use_dictionary=False)
    with open(file, "r+b") as data:
        data.seek(pq.read_metadata(file).row_group(0).column(1).data_page_offset)
        data.write(b"\xff" * 16)
    done = cluster.attempt("import", "t", file)
    if done.returncode:
        return file.name in done.stderr, "a refusal that names the file", done.stderr.strip()
    try:
        got = f"{len(cluster.arrow('t'))} rows"
    except (RuntimeError, requests.RequestException) as error:
        got = error
    return False, "a refusal that names the file", f"an import, and from a scan {got}"


run(case)
