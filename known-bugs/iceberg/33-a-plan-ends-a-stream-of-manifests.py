"""A Spark stream with warehouse=manifests fails on a table with a file that Java would misread. --control has no NaN."""

import math

from rig import CONTROL, Refused, Rig, main


def case():
    with Rig() as rig:
        rig.create("t", {"id": "long", "d": "double"})
        rig.commit("t", files=[rig.put("a.parquet", {"id": [1, 2, 3], "d": [1.0, 2.0, 3.0 if CONTROL else math.nan]}).as_uri()])
        try:
            got = len(rig.stream("manifests.default.t", "job"))
        except Refused as error:
            got = str(error)[:200]
        return got == 3, f"expected 3 rows, got {got}"


main(case)
