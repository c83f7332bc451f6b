"""Spark with warehouse=streams makes no plan on the server, and misses NaN for d > 5. --control lets the server plan."""

import math

from rig import CONTROL, Refused, Rig, main


def case():
    with Rig() as rig:
        rig.create("t", {"id": "long", "d": "double"})
        rig.commit("t", files=[rig.put("a.parquet", {"id": [1, 2, 3], "d": [1.0, 2.0, math.nan]}).as_uri()])
        try:
            got = rig.sql(f"SELECT id FROM {'tm' if CONTROL else 'streams'}.default.t WHERE d > 5.0D")
        except Refused:
            return not CONTROL, "got an error"
        return got == [["3"]], f"expected id 3 or an error, got {got}"


main(case)
