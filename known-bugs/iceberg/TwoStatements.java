import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/** An INSERT runs while an insert-only MERGE of the same key waits in its task. */
public class TwoStatements {
    static final CompletableFuture<Void> BEGUN = new CompletableFuture<>();
    static final CompletableFuture<Void> INSERTED = new CompletableFuture<>();

    public static void main(String[] args) {
        // Tasks must find this class, which the launcher compiled in memory.
        Thread.currentThread().setContextClassLoader(TwoStatements.class.getClassLoader());
        SparkSession spark = SparkSession.builder().master("local[4]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 1)
                .config("spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
                .config("spark.sql.catalog.tm", "org.apache.iceberg.spark.SparkCatalog")
                .config("spark.sql.catalog.tm.type", "rest")
                .config("spark.sql.catalog.tm.uri", args[0] + "/iceberg")
                .getOrCreate();
        spark.udf().register("pause", (UDF1<Long, String>) id -> {
            BEGUN.complete(null);
            INSERTED.join();
            return "announced";
        }, DataTypes.StringType);
        CompletableFuture<?> merge = CompletableFuture.runAsync(() -> spark.sql("MERGE INTO tm.default.t t USING"
                + " (SELECT id, pause(id) AS status FROM range(1, 2, 1, 1)) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"));
        CompletableFuture.anyOf(BEGUN, merge).join();
        (args[1].equals("apart") ? spark.newSession() : spark).sql("INSERT INTO tm.default.t VALUES (1, 'delivered')");
        INSERTED.complete(null);
        System.out.println(merge.handle((rows, error) -> String.valueOf(error)).join());
        System.exit(0);
    }
}
