import java.util.Arrays;
import java.util.Map;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;

/** Stock Flink writes each job, such as "t false +I,1,5,first -D,1,5,first", in one checkpoint. Its second word is the upsert mode.
 * The arguments are the server, the catalog option `warehouse`, the option `upsert-materialize` and the jobs. */
public class Changes {
    private static final Map<String, RowKind> KINDS =
            Map.of("+I", RowKind.INSERT, "-D", RowKind.DELETE, "-U", RowKind.UPDATE_BEFORE, "+U", RowKind.UPDATE_AFTER);

    public static void main(String[] args) {
        Configuration options = new Configuration();
        for (String name : "rest.address rest.bind-address jobmanager.rpc.address jobmanager.bind-host taskmanager.host taskmanager.bind-host".split(" ")) {
            options.setString(name, "127.0.0.1");
        }
        options.setString("rest.bind-port", "0");
        options.setString("table.exec.sink.upsert-materialize", args[2]);
        options.setString("restart-strategy.type", "none");
        var flink = StreamExecutionEnvironment.getExecutionEnvironment(options).setParallelism(1);
        var sql = StreamTableEnvironment.create(flink);
        sql.executeSql("CREATE CATALOG tm WITH ('type'='iceberg', 'catalog-type'='rest', 'uri'='" + args[0] + "/iceberg', 'warehouse'='" + args[1] + "')");
        for (int job = 3; job < args.length; job++) {
            String[] words = args[job].split(" ");
            var rows = Arrays.stream(words).skip(2).map(change -> change.split(","))
                    .map(c -> Row.ofKind(KINDS.get(c[0]), Long.valueOf(c[1]), Long.valueOf(c[2]), c[3])).toList();
            var changes = flink.fromData(rows, Types.ROW_NAMED(new String[] {"id", "version", "status"}, Types.LONG, Types.LONG, Types.STRING));
            sql.createTemporaryView("job" + job, sql.fromChangelogStream(changes));
            try {
                sql.executeSql("INSERT INTO tm.`default`." + words[0] + " /*+ OPTIONS('upsert-enabled'='" + words[1] + "') */ SELECT * FROM job" + job).await();
                System.out.println("JOB " + words[0] + " committed");
            } catch (Exception failure) {
                Throwable cause = failure;
                while (cause.getCause() != null) {
                    cause = cause.getCause();
                }
                System.out.println("JOB " + words[0] + " refused: " + cause.getMessage());
            }
        }
        System.exit(0);
    }
}
