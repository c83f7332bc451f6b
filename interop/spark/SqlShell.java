import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ScanTaskGroup;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.streaming.Trigger;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Answers each line of SQL with one line of JSON: {@code {"rows", "planned_files", "millis", "planning_millis"}} or {@code {"error"}}.
 *
 * <p>The line {@code STREAM name table} answers with the rows that the streaming read of that name has not had yet.
 *
 * <p>The catalog {@code tidemark} has no settings but its address. {@code manifests} is the same server with planning
 * left to Spark, and {@code lake} is a catalog of plain Iceberg tables in the folder {@code $LAKE}.
 * After {@code USE spark_catalog}, a Delta table is {@code delta.`PATH`}.
 */
public final class SqlShell {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String CATALOG = "org.apache.iceberg.spark.SparkCatalog";

    public static void main(String[] arguments) throws Exception {
        // Delta prints notes of its own.
        PrintStream replies = System.out;
        System.setOut(System.err);
        SparkSession spark = start(arguments[0] + "/iceberg", arguments.length > 1 ? arguments[1] : "2");
        BufferedReader statements = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String sql = statements.readLine(); sql != null; sql = statements.readLine()) {
            try {
                replies.println(sql.startsWith("STREAM ") ? stream(spark, sql.split(" ")) : run(spark, sql));
            } catch (Exception e) {
                replies.println(JSON.createObjectNode().put("error", causes(e)));
            }
        }
        spark.stop();
        // Iceberg's pools would keep the JVM alive.
        System.exit(0);
    }

    private static SparkSession start(String uri, String cores) throws Exception {
        String lake = System.getenv("LAKE");
        return SparkSession.builder()
                .master("local[" + cores + "]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", cores)
                .config("spark.sql.adaptive.enabled", false)
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions,io.delta.sql.DeltaSparkSessionExtension")
                .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
                .config("spark.databricks.delta.snapshotPartitions", 1)
                .config("spark.sql.defaultCatalog", "tidemark")
                .config("spark.sql.catalog.tidemark", CATALOG)
                .config("spark.sql.catalog.tidemark.type", "rest")
                .config("spark.sql.catalog.tidemark.uri", uri)
                .config("spark.sql.catalog.manifests", CATALOG)
                .config("spark.sql.catalog.manifests.type", "rest")
                .config("spark.sql.catalog.manifests.uri", uri)
                .config("spark.sql.catalog.manifests.warehouse", "manifests")
                .config("spark.sql.catalog.lake", CATALOG)
                .config("spark.sql.catalog.lake.type", "hadoop")
                .config("spark.sql.catalog.lake.warehouse", lake != null ? lake : Files.createTempDirectory("lake").toString())
                .getOrCreate();
    }

    private static ObjectNode run(SparkSession spark, String sql) {
        long start = System.nanoTime();
        Dataset<Row> result = spark.sql(sql);
        scansOf(result).forEach(BatchScanExec::inputPartitions);
        long planned = System.nanoTime();
        List<Row> rows = result.collectAsList();
        long end = System.nanoTime();
        return reply(rows)
                .put("millis", (end - start) / 1e6)
                .put("planning_millis", (planned - start) / 1e6)
                .put("planned_files", plannedFiles(result));
    }

    private static ObjectNode stream(SparkSession spark, String[] words) throws Exception {
        List<Row> rows = new CopyOnWriteArrayList<>();
        VoidFunction2<Dataset<Row>, Long> keep = (batch, id) -> rows.addAll(batch.collectAsList());
        spark.readStream()
                .table(words[2])
                .writeStream()
                .option("checkpointLocation", "streams/" + words[1])
                .trigger(Trigger.AvailableNow())
                .foreachBatch(keep)
                .start()
                .awaitTermination();
        return reply(rows);
    }

    private static ObjectNode reply(List<Row> result) {
        ObjectNode reply = JSON.createObjectNode();
        ArrayNode rows = reply.putArray("rows");
        for (Row row : result) {
            ArrayNode values = rows.addArray();
            for (int i = 0; i < row.size(); i++) {
                values.add(row.isNullAt(i) ? null : row.get(i).toString());
            }
        }
        return reply;
    }

    private static Stream<BatchScanExec> scansOf(Dataset<Row> result) {
        return CollectionConverters.asJava(result.queryExecution().executedPlan().collectLeaves()).stream()
                .filter(BatchScanExec.class::isInstance)
                .map(BatchScanExec.class::cast);
    }

    private static long plannedFiles(Dataset<Row> result) {
        return scansOf(result)
                .flatMap(scan -> CollectionConverters.asJava(scan.inputPartitions()).stream())
                .flatMap(partition -> tasksOf(partition).stream())
                .filter(FileScanTask.class::isInstance)
                .map(task -> ((FileScanTask) task).file().location())
                .distinct()
                .count();
    }

    /** The class of Iceberg's partitions is not public. */
    private static Collection<?> tasksOf(Object partition) {
        try {
            Method taskGroup = partition.getClass().getMethod("taskGroup");
            taskGroup.setAccessible(true);
            return ((ScanTaskGroup<?>) taskGroup.invoke(partition)).tasks();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String causes(Throwable error) {
        return error + (error.getCause() == null ? "" : " <- " + causes(error.getCause()));
    }
}
