import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableEnvironment;

/**
 * Runs the lines of SQL on its input. All INSERTs make one job, which it waits for. A SELECT prints its rows as they
 * arrive, one on a line. The arguments are Flink's options, as {@code name=value}. A failure ends it with status 1.
 */
public final class SqlJob {
    private static final List<String> ADDRESSES = List.of(
            "rest.address",
            "rest.bind-address",
            "jobmanager.rpc.address",
            "jobmanager.bind-host",
            "taskmanager.host",
            "taskmanager.bind-host");

    public static void main(String[] options) {
        try {
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
            run(TableEnvironment.create(configuration(options)), input.lines().toList());
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
        // Iceberg's pools would keep the JVM alive.
        System.exit(0);
    }

    private static Configuration configuration(String[] options) {
        Configuration configuration = new Configuration();
        ADDRESSES.forEach(name -> configuration.setString(name, "127.0.0.1"));
        configuration.setString("rest.bind-port", "0");
        configuration.setString("parallelism.default", "2");
        configuration.setString("restart-strategy.type", "none");
        for (String option : options) {
            String[] parts = option.split("=", 2);
            configuration.setString(parts[0], parts[1]);
        }
        return configuration;
    }

    private static void run(TableEnvironment flink, List<String> statements) throws Exception {
        StatementSet inserts = flink.createStatementSet();
        for (String sql : statements) {
            if (sql.startsWith("INSERT")) {
                inserts.addInsertSql(sql);
            } else if (sql.startsWith("SELECT")) {
                flink.executeSql(sql).collect().forEachRemaining(System.out::println);
            } else {
                flink.executeSql(sql);
            }
        }
        if (statements.stream().anyMatch(sql -> sql.startsWith("INSERT"))) {
            inserts.execute().await();
        }
    }
}
