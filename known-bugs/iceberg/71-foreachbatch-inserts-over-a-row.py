"""Spark's usual way to insert only new keys from a stream replaces a row that was committed during the statement.

In foreachBatch: batch.join(spark.table(T), "id", "left_anti").writeTo(T).append(). The batch belongs to the stream's clone
of the session, which has a catalog client of its own. So the scan's cookies are not sent with the commit, which passes as blind.
There is no proxy and no fault. --control reads the table by batch.sparkSession(), and the statement is refused as promised.
"""
# Fixed.

from rig import CONTROL, run
from rig.engines import java
from rig.nodes import wait_for

JOB = """
import java.nio.file.*;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.*;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;

public class NewKeys {
    public static void main(String[] args) throws Exception {
        Thread.currentThread().setContextClassLoader(NewKeys.class.getClassLoader());
        SparkSession spark = SparkSession.builder().master("local[2]").config("spark.ui.enabled", false)
                .config("spark.sql.catalog.tm", "org.apache.iceberg.spark.SparkCatalog")
                .config("spark.sql.catalog.tm.type", "rest").config("spark.sql.catalog.tm.uri", args[0] + "/iceberg").getOrCreate();
        String folder = args[1];
        // It only makes the statement last until the other writer has committed.
        spark.udf().register("slowly", (UDF1<String, String>) text -> {
            Files.writeString(Path.of(folder, "running"), "");
            while (!Files.exists(Path.of(folder, "go"))) {
                Thread.sleep(50);
            }
            return text;
        }, DataTypes.StringType);
        VoidFunction2<Dataset<Row>, Long> insertNew = (batch, epoch) -> {
            SparkSession reader = args[2].equals("True") ? batch.sparkSession() : spark;
            batch.join(reader.table("tm.default.t"), "id", "left_anti").selectExpr("id", "slowly(status) AS status")
                    .writeTo("tm.default.t").append();
        };
        try {
            spark.readStream().schema("id long, status string").parquet(folder + "/lake/in").writeStream()
                    .option("checkpointLocation", folder + "/checkpoint").trigger(Trigger.AvailableNow())
                    .foreachBatch(insertNew).start().awaitTermination();
            System.out.println("REPLY done");
        } catch (Exception e) {
            System.out.println("REPLY " + e.getCause());
        }
        System.exit(0);
    }
}
"""


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "status": "string"}, key=["id"])
    node.write("t", {"id": [1], "status": ["old"]})
    site.put("in/a.parquet", {"id": [1, 7], "status": ["announced"] * 2})
    (site.folder / "NewKeys.java").write_text(JOB)
    job = java(node, site.folder / "NewKeys.java", node.url, site.folder, CONTROL)
    wait_for("the statement", (site.folder / "running").exists, 180)
    node.write("t", {"id": [7], "status": ["delivered"]})
    (site.folder / "go").touch()
    outcome = job.communicate()[0].split("REPLY ")[1].strip()
    got = {row["id"]: row["status"] for row in node.rows("t")}
    return got == {1: "old", 7: "delivered"}, f"expected the acknowledged 7: 'delivered' to stay, got {got}. The stream: {outcome[:400]}"


run(case)
