import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.spark.sql.SparkSession;

/** Answers each line of SQL with one line of JSON: {@code {"rows", "millis"}} or {@code {"error"}}. */
public final class HudiShell {
    /** Without its native library, Hadoop starts a process to set the permissions of each file that it writes. */
    public static final class LocalFiles extends RawLocalFileSystem {
        @Override
        public String getScheme() {
            return "file";
        }

        @Override
        public void setPermission(Path path, FsPermission permission) {}
    }

    public static void main(String[] arguments) throws Exception {
        PrintStream replies = System.out;
        System.setOut(System.err);
        Thread.currentThread().setContextClassLoader(HudiShell.class.getClassLoader());
        SparkSession spark = start(Integer.parseInt(arguments[0]));
        BufferedReader statements = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String sql = statements.readLine(); sql != null; sql = statements.readLine()) {
            replies.println(new ObjectMapper().writeValueAsString(run(spark, sql)));
        }
        spark.stop();
        System.exit(0);
    }

    private static Map<String, Object> run(SparkSession spark, String sql) {
        try {
            long start = System.nanoTime();
            List<String[]> rows = spark.sql(sql).collectAsList().stream()
                    .map(row -> row.mkString("\t").split("\t"))
                    .toList();
            return Map.of("rows", rows, "millis", (System.nanoTime() - start) / 1e6);
        } catch (Exception e) {
            e.printStackTrace();
            return Map.of("error", e.toString());
        }
    }

    private static SparkSession start(int cores) {
        return SparkSession.builder()
                .master("local[" + cores + "]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.shuffle.partitions", 2 * cores)
                .config("spark.hadoop.fs.file.impl", LocalFiles.class.getName())
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.kryo.registrator", "org.apache.spark.HoodieSparkKryoRegistrar")
                .config("spark.sql.extensions", "org.apache.spark.sql.hudi.HoodieSparkSessionExtension")
                .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.hudi.catalog.HoodieCatalog")
                .config("hoodie.metadata.global.record.level.index.min.filegroup.count", 4 * cores)
                .config("hoodie.metadata.global.record.level.index.max.filegroup.count", 4 * cores)
                .config("hoodie.embed.timeline.server", false)
                .config("hoodie.write.markers.type", "DIRECT")
                .config("hoodie.write.lock.provider", "org.apache.hudi.client.transaction.lock.InProcessLockProvider")
                .config("hoodie.parquet.compression.codec", "zstd")
                .config("hoodie.compact.inline", false)
                // New keys rewrite no file.
                .config("hoodie.parquet.small.file.limit", 0)
                // Statistics are of no use for random keys.
                .config("hoodie.metadata.index.column.stats.enable", false)
                // A lookup would otherwise read a whole index file.
                .config("hoodie.metadata.file.cache.max.size.mb", 0)
                .config("hoodie.hfile.block.cache.size", Runtime.getRuntime().maxMemory() / 3 >> 20)
                .config("hoodie.metadata.repartition.min.partitions.threshold", 1)
                .getOrCreate();
    }
}
