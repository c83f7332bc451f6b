"""With our connector, Spark's insert of new keys that it has checkpointed replaces a row that was committed since.

--control caches those keys instead, so the plan still has their scan.
"""
# Fixed.

from rig import CONTROL, attempt, run
from rig.engines import Spark

NEW_KEYS = "SELECT * FROM (SELECT 7L id, 'announced' status) s ANTI JOIN tm.default.t USING (id)"


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "status": "string"}, key=["id"])
    node.write("t", {"id": [1], "status": ["old"]})
    spark = Spark(node, connector=True)
    if CONTROL:
        spark.sql(f"CACHE TABLE fresh AS {NEW_KEYS}")
    else:
        spark.ask(checkpointed=NEW_KEYS, view="fresh")
    node.write("t", {"id": [7], "status": ["delivered"]})
    outcome = attempt(lambda: spark.sql("INSERT INTO tm.default.t SELECT * FROM fresh"))
    got = {row["id"]: row["status"] for row in node.rows("t")}
    return got[7] == "delivered", f"expected the acknowledged 7: 'delivered' to stay, got {got} after {outcome or 'success'}"


run(case)
