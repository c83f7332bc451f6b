"""Spark with warehouse=streams makes no plan on the server, and misses NaN for d > 5 in an import too large to copy. --control lets the server plan."""
# Fixed.

import math

from rig import CONTROL, Refused, run
from rig.engines import Spark


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "d": "double"})
    others = [site.put(f"{n}.parquet", {"id": [0, 0, 0], "d": [0.5, 1.5, math.nan]}) for n in range(256)]
    files = [site.put("a.parquet", {"id": [1, 2, 3], "d": [1.0, 2.0, math.nan]}), *others]
    node.commit("t", files=[file.as_uri() for file in files])
    try:
        got = Spark(node).sql(f"SELECT id FROM {'tm' if CONTROL else 'streams'}.default.t WHERE d > 5.0D AND id > 0")
    except Refused:
        return not CONTROL, "got an error"
    return got == [["3"]], f"expected id 3 or an error, got {got}"


run(case)
