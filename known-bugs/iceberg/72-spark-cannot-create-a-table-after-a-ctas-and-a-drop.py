"""Stock Spark runs CREATE TABLE AS SELECT and DROP TABLE twice on one name, and a plain CREATE TABLE then gets 429.

docs/http.md says that stock clients return the cookie by themselves. `tidemark-create-t` has no Path, so a staged creation and
its commit can leave two of that name. --control never uses AS SELECT.
"""

from rig import CONTROL, attempt, run
from rig.engines import Spark

PLAIN = "create table tm.default.t (id bigint) using iceberg"


def case(site):
    spark = Spark(site.node())
    for _ in range(2):
        spark.sql(PLAIN if CONTROL else "create table tm.default.t using iceberg as select 1L id")
        spark.sql("drop table tm.default.t")
    got = [attempt(lambda: spark.sql(PLAIN)) for _ in range(2)]
    return got[0] == [], f"expected a creation, got {got}"


run(case)
