"""Spark's insert-only MERGE replaces a row that another statement of its session inserted while it ran. --control gives each a session."""

from rig import CONTROL, HERE, Rig, main


def case():
    with Rig() as rig:
        rig.create("t", {"id": "long", "status": "string"}, key=["id"])
        rig.write("t", {"id": [0], "status": ["first"]})
        spark = rig.java(HERE / "TwoStatements.java", rig.url, "apart" if CONTROL else "together")
        print(spark.stdout.read()[:300])
        assert spark.wait() == 0, (rig.dir / "java.log").read_text()[-2000:]
        got = [row["status"] for row in rig.rows("t") if row["id"] == 1]
        return got == ["delivered"], f"expected the acknowledged row 'delivered' to stay, got {got}"


main(case)
