import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.CommitOutcome;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/**
 * Puts the Java client behind the HTTP API's routes for parts and commits, so that it is recorded and judged as a server is.
 * Its parts go straight to the store. The arguments are its own URL and the servers'.
 */
public final class JavaWriter {
    /** Short, so that faults make unknown outcomes, and the patient callers hear them. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final String TOKEN = System.getenv("TIDEMARK_TOKEN");
    private static final ObjectMapper JSON = new ObjectMapper();

    private final TidemarkClient client;
    private final Map<String, TableWriter> writers = new ConcurrentHashMap<>();
    private ObjectStore store;

    private JavaWriter(List<URI> servers) {
        client = TidemarkClient.builder(servers).token(TOKEN).patience(PATIENCE).build();
    }

    public static void main(String[] urls) throws IOException {
        URI own = URI.create(urls[0]);
        JavaWriter writer =
                new JavaWriter(Arrays.stream(urls).skip(1).map(URI::create).toList());
        HttpServer server = HttpServer.create(new InetSocketAddress(own.getHost(), own.getPort()), 0);
        server.createContext("/health", exchange -> reply(exchange, 200, Map.of("ok", true)));
        server.createContext("/v1/tables/", writer::handle);
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
    }

    private void handle(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        try {
            if (!("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                throw ErrorCode.UNAUTHORIZED.error("The token is missing or wrong.");
            }
            reply(exchange, 200, answer(exchange.getRequestURI(), body));
        } catch (RuntimeException failure) {
            ErrorCode code = failure instanceof TidemarkException known ? known.code() : ErrorCode.INTERNAL;
            reply(exchange, code.httpStatus(), Map.of("error", code.wireName(), "message", failure.toString()));
        }
    }

    private Map<String, Object> answer(URI uri, byte[] body) throws IOException {
        Table table = client.table(uri.getPath().split("/")[3]);
        if (uri.getPath().endsWith("/commits")) {
            return Map.of("instant", commit(table, JSON.readTree(body)).instantOrThrow());
        }
        List<JsonNode> rows =
                JSON.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll();
        PartKind kind = uri.getQuery().equals("kind=deletes") ? PartKind.DELETES : PartKind.ROWS;
        return Map.of("part", prepare(table, kind, rows));
    }

    private static CommitOutcome commit(Table table, JsonNode request) {
        String id = request.get("request_id").asText();
        return request.has("files")
                ? table.register(id, texts(request.get("files")))
                : table.commit(id, texts(request.get("parts")));
    }

    /** A writer is kept until rows bring a column that it does not know, so it outlives many indexes. */
    private String prepare(Table table, PartKind kind, List<JsonNode> rows) {
        TableWriter writer = writers.get(table.name());
        if (writer == null || writer.columns().size() < rows.getFirst().size()) {
            writer = table.writer(store());
            writers.put(table.name(), writer);
        }
        List<ColumnDefinition> columns =
                writer.columns(kind).stream().map(ColumnDefinition::of).toList();
        List<Object[]> values = rows.stream()
                .map(row -> columns.stream().map(column -> value(row, column)).toArray())
                .toList();
        return kind == PartKind.DELETES ? writer.prepareDeletes(values) : writer.prepare(values);
    }

    /** The servers may be down when this process starts. */
    private synchronized ObjectStore store() {
        if (store == null) {
            store = Stores.open(client.storeConfig());
        }
        return store;
    }

    private static Object value(JsonNode row, ColumnDefinition column) {
        if (!row.hasNonNull(column.name())) {
            return null;
        }
        JsonNode value = row.get(column.name());
        return switch (column.type()) {
            case "long" -> value.asLong();
            case "int" -> value.asInt();
            case "double" -> value.asDouble();
            case "boolean" -> value.asBoolean();
            case "date" -> LocalDate.parse(value.asText());
            default -> value.isContainerNode() ? JSON.convertValue(value, Object.class) : value.asText();
        };
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private static void reply(HttpExchange exchange, int status, Map<String, Object> body) throws IOException {
        try (exchange) {
            byte[] bytes = JSON.writeValueAsBytes(body);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
