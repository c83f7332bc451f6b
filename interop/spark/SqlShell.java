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
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Answers each line of SQL with one line of JSON: {@code {"rows", "planned_files", "millis", "planning_millis"}} or {@code {"error"}}.
 *
 * <p>The line {@code STREAM name table option...} answers with the rows that the streaming read of that name has not had yet,
 * and {@code ROWS READ} with how many rows all scans have given. {@code NEW KEYS place folder table sql} streams the folder's rows
 * whose {@code id} the table lacks into it. It runs the SQL meanwhile, and joins in a {@code batch}, in the {@code stream}
 * of such batches, or before Iceberg's own {@code sink}. {@code OVERWRITE NOTHING table sql} writes the query's rows by an
 * overwrite that matches no row.
 *
 * <p>The catalog {@code tidemark} has no settings but its address. {@code manifests} is the same server with planning
 * left to Spark, and {@code lake} is a catalog of plain Iceberg tables in the folder {@code $LAKE}.
 * After {@code USE spark_catalog}, a Delta table is {@code delta.`PATH`}.
 *
 * <p>Each of Iceberg's, Delta's and Tidemark's extensions is on if it is on the class path. Tests have two functions:
 * {@code ticket()} counts its calls though Spark takes it for deterministic, and {@code meanwhile(sql)} runs a statement and gives 0.
 */
public final class SqlShell {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String CATALOG = "org.apache.iceberg.spark.SparkCatalog";
    private static final String DELTA_CATALOG = "org.apache.spark.sql.delta.catalog.DeltaCatalog";
    private static final List<String> EXTENSIONS = List.of(
            "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
            "io.delta.sql.DeltaSparkSessionExtension",
            "io.tidemark.spark.TidemarkExtensions");
    private static final AtomicLong TICKETS = new AtomicLong();
    private static final AtomicLong ROWS_READ = new AtomicLong();

    /** Without its native library, Hadoop starts a process to set the permissions of each file that it writes. */
    public static final class LocalFiles extends LocalFileSystem {
        public LocalFiles() {
            super(new RawLocalFileSystem() {
                @Override
                public void setPermission(Path path, FsPermission permission) {}
            });
        }
    }

    public static void main(String[] arguments) throws Exception {
        // Delta prints notes of its own.
        PrintStream replies = System.out;
        System.setOut(System.err);
        // Tasks must find the classes of this file, which has a class loader of its own.
        Thread.currentThread().setContextClassLoader(SqlShell.class.getClassLoader());
        SparkSession spark = start(arguments[0], arguments.length > 1 ? arguments[1] : "2");
        BufferedReader statements = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String sql = statements.readLine(); sql != null; sql = statements.readLine()) {
            try {
                replies.println(sql.startsWith("STREAM ")
                        ? stream(spark, sql.split(" "))
                        : sql.startsWith("NEW KEYS ") ? newKeys(spark, sql.split(" ", 6))
                        : sql.startsWith("OVERWRITE NOTHING ") ? overwriteNothing(spark, sql.split(" ", 4))
                        : sql.equals("ROWS READ") ? rowsRead(spark) : run(spark, sql));
            } catch (Exception e) {
                replies.println(JSON.createObjectNode().put("error", causes(e)));
            }
        }
        spark.stop();
        // Iceberg's pools would keep the JVM alive.
        System.exit(0);
    }

    private static Object overwriteNothing(SparkSession spark, String[] words) throws Exception {
        spark.sql(words[3]).writeTo(words[2]).overwrite(functions.lit(false));
        return run(spark, "SELECT 1");
    }

    private static SparkSession start(String servers, String cores) throws Exception {
        String uri = servers.split(",")[0] + "/iceberg";
        String lake = System.getenv("LAKE");
        SparkSession spark = SparkSession.builder()
                .master("local[" + cores + "]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", cores)
                .config("spark.sql.adaptive.enabled", false)
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.extensions", String.join(",", EXTENSIONS.stream().filter(SqlShell::isInstalled).toList()))
                .config("spark.tidemark.uri", servers)
                .config("spark.sql.catalog.spark_catalog", isInstalled(DELTA_CATALOG) ? DELTA_CATALOG : "builtin")
                .config("spark.hadoop.fs.file.impl", LocalFiles.class.getName())
                .config("spark.databricks.delta.snapshotPartitions", 1)
                .config("spark.sql.defaultCatalog", "tidemark")
                .config("spark.sql.catalog.tidemark", CATALOG)
                .config("spark.sql.catalog.tidemark.type", "rest")
                .config("spark.sql.catalog.tidemark.uri", uri)
                .config("spark.sql.catalog.manifests", CATALOG)
                .config("spark.sql.catalog.manifests.type", "rest")
                .config("spark.sql.catalog.manifests.uri", uri)
                .config("spark.sql.catalog.manifests.warehouse", "manifests")
                .config("spark.sql.catalog.upserts", CATALOG)
                .config("spark.sql.catalog.upserts.type", "rest")
                .config("spark.sql.catalog.upserts.uri", uri)
                .config("spark.sql.catalog.upserts.warehouse", "writers,upserts")
                .config("spark.sql.catalog.lake", CATALOG)
                .config("spark.sql.catalog.lake.type", "hadoop")
                .config("spark.sql.catalog.lake.warehouse", lake != null ? lake : Files.createTempDirectory("lake").toString())
                .getOrCreate();
        spark.udf().register("ticket", () -> TICKETS.incrementAndGet(), DataTypes.LongType);
        spark.udf().register("meanwhile", (String sql) -> meanwhile(sql), DataTypes.IntegerType);
        spark.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onStageCompleted(SparkListenerStageCompleted stage) {
                ROWS_READ.addAndGet(stage.stageInfo().taskMetrics().inputMetrics().recordsRead());
            }
        });
        return spark;
    }

    private static boolean isInstalled(String className) {
        return SqlShell.class.getClassLoader().getResource(className.replace('.', '/') + ".class") != null;
    }

    /** A task's own thread may not use the session. */
    private static int meanwhile(String sql) {
        CompletableFuture.runAsync(() -> SparkSession.getDefaultSession().get().sql(sql), work -> new Thread(null, work, "meanwhile", 0, false).start()).join();
        return 0;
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

    private static ObjectNode rowsRead(SparkSession spark) throws Exception {
        spark.sparkContext().listenerBus().waitUntilEmpty();
        return reply(List.of(RowFactory.create(ROWS_READ.get())));
    }

    private static ObjectNode stream(SparkSession spark, String[] words) throws Exception {
        List<Row> rows = new CopyOnWriteArrayList<>();
        VoidFunction2<Dataset<Row>, Long> keep = (batch, id) -> rows.addAll(batch.collectAsList());
        Map<String, String> options = Stream.of(words).skip(3).collect(Collectors.toMap(option -> option, option -> "true"));
        // The other trigger needs the stream's first snapshot for ever.
        boolean byTime = options.containsKey("processing-time");
        var query = spark.readStream()
                .options(options)
                .table(words[2])
                .writeStream()
                .option("checkpointLocation", "streams/" + words[1])
                .trigger(byTime ? Trigger.ProcessingTime(0) : Trigger.AvailableNow())
                .foreachBatch(keep)
                .start();
        if (byTime) {
            query.processAllAvailable();
            query.stop();
        }
        query.awaitTermination();
        return reply(rows);
    }

    private static ObjectNode newKeys(SparkSession spark, String[] words) throws Exception {
        String place = words[2];
        String table = words[4];
        UnaryOperator<Dataset<Row>> onlyNew = rows -> rows.join(spark.table(table), "id", "left_anti")
                .withColumn("id", functions.col("id").plus(functions.call_udf("meanwhile", functions.lit(words[5]))))
                .withColumn("id", functions.expr("coalesce(id, 0L)"));
        VoidFunction2<Dataset<Row>, Long> append =
                (batch, id) -> (place.equals("batch") ? onlyNew.apply(batch) : batch).writeTo(table).append();
        Dataset<Row> input = spark.readStream().schema(spark.table(table).schema()).parquet(words[3]);
        var writer = (place.equals("batch") ? input : onlyNew.apply(input))
                .writeStream()
                .option("checkpointLocation", "streams/" + table)
                .trigger(Trigger.AvailableNow());
        (place.equals("sink") ? writer.toTable(table) : writer.foreachBatch(append).start()).awaitTermination();
        return reply(List.of());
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
                .map(BatchScanExec.class::cast)
                .filter(scan -> scan.scan().getClass().getName().startsWith("org.apache.iceberg."));
    }

    private static long plannedFiles(Dataset<Row> result) {
        return scansOf(result)
                .flatMap(scan -> CollectionConverters.asJava(scan.inputPartitions()).stream())
                .flatMap(partition -> ((Collection<?>) call(partition, "taskGroup", "tasks")).stream())
                .map(task -> call(task, "file", "location"))
                .filter(Objects::nonNull)
                .distinct()
                .count();
    }

    /** Calls each method on the result of the last, or gives null if one is missing. Iceberg's classes are not all public, and may be absent. */
    private static Object call(Object target, String... methods) {
        try {
            for (String name : methods) {
                Method method = target.getClass().getMethod(name);
                method.setAccessible(true);
                target = method.invoke(target);
            }
            return target;
        } catch (NoSuchMethodException e) {
            return null;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String causes(Throwable error) {
        return error + (error.getCause() == null ? "" : " <- " + causes(error.getCause()));
    }
}
