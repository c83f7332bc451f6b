"""A partition value that fastparquet wrote with a / at its end loses it. --control has a value with no slash."""

import fastparquet
import pandas as pd
from rig import CONTROL, Refused, run


def case(site):
    value = "example.org" if CONTROL else "example.org/"
    node, folder = site.node(), site.lake / "visits"
    fastparquet.write(str(folder), pd.DataFrame({"id": [1], "site": [value]}), file_scheme="hive", partition_on=["site"])
    try:
        node.cli("import", "t", folder)
    except Refused as error:
        return not CONTROL and "site" in str(error), f"expected the value or a refusal that names it, got {error}"
    got = [row["site"] for row in node.rows("t")]
    return got == [value], f"expected {value}, got {got}"


run(case)
