"""Spark cannot parse the plan of an import with a folder w=NaN. --control uses warehouse=manifests."""

from rig import CONTROL, Refused, Rig, main


def case():
    with Rig() as rig:
        rig.put("t/w=NaN/a.parquet", {"id": [1]})
        rig.create("t", {"id": "long", "w": "double"})
        rig.cli("import", "t", rig.lake / "t")
        try:
            got = rig.sql(f"SELECT id FROM {'manifests' if CONTROL else 'tm'}.default.t WHERE w > 5.0D")
        except Refused as error:
            got = str(error)[:200]
        return got == [["1"]], f"expected id 1, got {got}"


main(case)
