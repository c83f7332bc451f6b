"""A partition value that fastparquet wrote with a / at its end loses it. --control has a value with no slash."""

import fastparquet
import pandas as pd
from cluster import CONTROL, run


def case(cluster):
    site = "example.org" if CONTROL else "example.org/"
    folder = cluster.lake / "visits"
    fastparquet.write(str(folder), pd.DataFrame({"id": [1], "site": [site]}), file_scheme="hive", partition_on=["site"])
    done = cluster.attempt("import", "t", folder)
    if done.returncode:
        return not CONTROL and "site" in done.stderr, "the value, or a refusal that names it", done.stderr.strip()
    got = [row["site"] for row in cluster.rows("t")]
    return got == [site], [site], got


run(case)
