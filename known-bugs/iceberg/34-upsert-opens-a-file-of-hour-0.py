"""PyIceberg's upsert fails if its key is within the bounds of an imported file in hour=0. --control has hour=1."""

import pyarrow as pa

from rig import CONTROL, Rig, main


def case():
    with Rig() as rig:
        rig.put(f"events/hour={int(CONTROL)}/a.parquet", {"id": [10, 20]})
        rig.cli("import", "events", rig.lake / "events")
        try:
            rig.catalog().load_table("default.events").upsert(pa.table({"id": [15], "hour": [5]}), join_cols=["id"])
        except FileNotFoundError as error:
            return False, f"expected one new row, got {str(error)[-160:]}"
        got = sorted(row["id"] for row in rig.rows("events"))
        return got == [10, 15, 20], f"expected ids [10, 15, 20], got {got}"


main(case)
