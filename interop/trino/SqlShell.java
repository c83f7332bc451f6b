import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.airlift.units.Duration;
import io.trino.client.ClientSession;
import io.trino.client.QueryError;
import io.trino.client.StatementClient;
import io.trino.client.StatementClientFactory;
import io.trino.server.Server;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import okhttp3.OkHttpClient;

/**
 * Starts Trino, and answers each line of SQL with one line of JSON: {@code {"rows", "millis"}} or {@code {"error"}}.
 *
 * <p>The line {@code INPUT} answers with the rows and the bytes that the last statement read. With no workers, the
 * coordinator does the work.
 */
public final class SqlShell {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final OkHttpClient HTTP = new OkHttpClient();

    private final Map<String, String> session = new HashMap<>();
    private final URI coordinator;
    private List<Object> lastInput = List.of();

    private SqlShell(URI coordinator) {
        this.coordinator = coordinator;
    }

    /** Takes {@code coordinator WORKERS COMMAND...}, and starts each worker as {@code COMMAND... worker URI NAME}. */
    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("worker")) {
            startNode(arguments[2], 0, URI.create(arguments[1]), "coordinator=false");
            // The pipe closes when the coordinator ends.
            System.in.read();
        } else {
            // Trino turns what is printed into its log.
            PrintStream replies = new PrintStream(System.out, true, StandardCharsets.UTF_8);
            SqlShell shell = startCluster(Integer.parseInt(arguments[1]), List.of(arguments).subList(2, arguments.length));
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines().map(shell::answer).forEach(replies::println);
        }
        Runtime.getRuntime().halt(0);
    }

    private static SqlShell startCluster(int workers, List<String> command) throws Exception {
        URI uri;
        try (ServerSocket free = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            uri = URI.create("http://127.0.0.1:" + free.getLocalPort());
        }
        for (int i = 0; i < workers; i++) {
            ProcessBuilder worker = new ProcessBuilder(command.toArray(String[]::new));
            worker.command().addAll(List.of("worker", uri.toString(), "worker" + i));
            worker.redirectErrorStream(true).redirectOutput(Path.of("worker" + i + ".log").toFile());
            worker.start().onExit().thenRun(() -> Runtime.getRuntime().halt(1));
        }
        startNode("coordinator", uri.getPort(), uri, "node-scheduler.include-coordinator=" + (workers == 0));
        SqlShell shell = new SqlShell(uri);
        while (shell.answer("SELECT 1 FROM system.runtime.nodes WHERE state = 'active'").path("rows").size() <= workers) {
            Thread.sleep(100);
        }
        return shell;
    }

    private static void startNode(String name, int port, URI coordinator, String role) throws IOException {
        Path config = Files.write(Path.of("etc", name + ".properties"), List.of(
                role,
                "node.id=" + name,
                "node.environment=test",
                "node.bind-ip=127.0.0.1",
                "node.internal-address=127.0.0.1",
                "http-server.http.port=" + port,
                "http-server.log.enabled=false",
                "discovery.uri=" + coordinator));
        System.setProperty("config", config.toString());
        new Server().start(Server.class.getPackage().getImplementationVersion());
    }

    private ObjectNode answer(String line) {
        ObjectNode reply = JSON.createObjectNode();
        long start = System.nanoTime();
        try {
            if (line.equals("INPUT")) {
                add(lastInput, reply.putArray("rows"));
            } else {
                run(line, reply.putArray("rows"));
            }
            return reply.put("millis", (System.nanoTime() - start) / 1e6);
        } catch (RuntimeException e) {
            e.printStackTrace();
            return JSON.createObjectNode().put("error", e.toString());
        }
    }

    private void run(String sql, ArrayNode rows) {
        ClientSession settings = ClientSession.builder()
                .server(coordinator)
                .user(Optional.of("shell"))
                .source("shell")
                .timeZone(ZoneId.of("UTC"))
                .locale(Locale.US)
                .properties(session)
                .clientRequestTimeout(Duration.valueOf("2m"))
                .build();
        try (StatementClient statement = StatementClientFactory.newStatementClient(HTTP, settings, sql)) {
            for (; statement.isRunning(); statement.advance()) {
                statement.currentRows().forEach(row -> add(row, rows));
            }
            if (statement.finalStatusInfo().getError() instanceof QueryError error) {
                throw error.getFailureInfo().toException();
            }
            session.putAll(statement.getSetSessionProperties());
            session.keySet().removeAll(statement.getResetSessionProperties());
            lastInput = List.of(statement.getStats().getProcessedRows(), statement.getStats().getPhysicalInputBytes());
        }
    }

    private static void add(List<Object> row, ArrayNode rows) {
        ArrayNode texts = rows.addArray();
        row.forEach(value -> texts.add(switch (value) {
            case null -> null;
            case byte[] bytes -> JSON.valueToTree(bytes).asText();
            default -> value.toString();
        }));
    }
}
