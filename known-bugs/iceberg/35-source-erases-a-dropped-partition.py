"""A followed source drops a partition column and merges its manifests, and an overwritten row is back. --control keeps the column."""

from rig import CONTROL, Refused, Rig, main


def case():
    with Rig(follows=True) as rig:
        rig.sql("CREATE TABLE lake.db.t (id int NOT NULL, region string NOT NULL, v string) PARTITIONED BY (region)")
        rig.sql("ALTER TABLE lake.db.t SET IDENTIFIER FIELDS id, region")
        rig.sql("INSERT INTO lake.db.t VALUES (1, 'north', 'old')")
        job = rig.flink([f"CREATE CATALOG lake WITH ('type'='iceberg', 'catalog-type'='hadoop', 'warehouse'='{rig.lake}')",
                         "INSERT INTO lake.db.t /*+ OPTIONS('upsert-enabled'='true') */ VALUES (1, 'north', 'new')"])
        said = job.stdout.read()
        assert not job.wait(), said
        rig.sql("ALTER TABLE lake.db.t DROP PARTITION FIELD region")
        if not CONTROL:
            rig.sql("ALTER TABLE lake.db.t DROP IDENTIFIER FIELDS region")
            rig.sql("ALTER TABLE lake.db.t DROP COLUMN region")
        rig.sql("INSERT INTO lake.db.t VALUES (2, " + "'north', " * CONTROL + "'later')")
        try:
            rig.follow("t", "db.t")
            got = [sorted(row["v"] for row in rig.rows("t")), sorted(row[0] for row in rig.sql("SELECT v FROM tm.default.t"))]
        except Refused:
            return not CONTROL, "got an error"
        return got == [["later", "new"]] * 2, f"expected later and new from a scan and from Spark, or an error, got {got}"


main(case)
