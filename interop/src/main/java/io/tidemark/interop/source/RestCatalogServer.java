package io.tidemark.interop.source;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTCatalogProperties.SnapshotMode;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.RegisterTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.jspecify.annotations.Nullable;

/** Iceberg's own REST handlers on a loopback port, in front of a catalog in SQLite. It has one namespace, {@code db}. */
public final class RestCatalogServer implements AutoCloseable {
    private static final Namespace NAMESPACE = Namespace.of("db");
    private static final Pattern TABLE = Pattern.compile("/v1/namespaces/db/tables/([^/]+)");
    private static final ObjectMapper JSON = new ObjectMapper()
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    static {
        RESTSerializers.registerAll(JSON);
        // Otherwise each reply waits 40 ms for the acknowledgement of its headers.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    /** A header. Once such a writer has lost a commit, the others' commits wait for its next try. */
    public static final String FAVOURED = "X-Favoured";

    private static final String PLANNING_MODE = "scan-planning-mode";
    private static final long LONGEST_TURN_SECONDS = 60;

    private final Map<String, String> jdbcProperties;
    private volatile CompletableFuture<Boolean> favouredTurn = CompletableFuture.completedFuture(true);
    private final JdbcCatalog catalog = new JdbcCatalog();
    private final AtomicReference<CompletableFuture<?>> nextLoad =
            new AtomicReference<>(CompletableFuture.completedFuture(true));
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer http;
    private final AtomicLong requestsOfFollowers = new AtomicLong();
    private final AtomicLong connectionsOfFollowers = new AtomicLong();
    private final AtomicReference<Runnable> beforeNextCommit = new AtomicReference<>(() -> {});
    private volatile CompletableFuture<?> silence = CompletableFuture.completedFuture(true);
    private final AtomicReference<Runnable> afterNextLoad = new AtomicReference<>(() -> {});
    private volatile String forbiddenEnding = "?";
    private volatile @Nullable String planningOfCatalog;
    private volatile @Nullable String planningOfTables;
    private volatile boolean awayForFollowers;
    private volatile @Nullable String restrictions;
    private volatile boolean awayForFullLoads;
    private volatile Map<String, ?> vended = Map.of();
    private volatile @Nullable String authorization;

    /** The catalog's own files go into the folder, and the tables' data and manifests into the warehouse. */
    public RestCatalogServer(Path folder, String warehouse) throws IOException {
        jdbcProperties = Map.of(
                "type",
                "jdbc",
                "uri",
                "jdbc:sqlite:" + Files.createDirectories(folder).resolve("catalog.db")
                        + "?busy_timeout=20000&journal_mode=WAL&synchronous=OFF",
                "warehouse",
                warehouse,
                "jdbc.schema-version",
                "V1",
                "io-impl",
                MetadataIO.class.getName(),
                MetadataIO.FOLDER,
                folder.toString());
        catalog.initialize("lake", jdbcProperties);
        catalog.createNamespace(NAMESPACE, Map.of("location", warehouse + "/" + NAMESPACE));
        http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        http.createContext("/", this::handle);
        http.setExecutor(threads);
        http.start();
    }

    public String uri() {
        return "http://127.0.0.1:" + http.getAddress().getPort();
    }

    /** Writes a file for {@code --catalog}. The header lets this server tell followers from writers. */
    public Path restProperties(Path file) throws IOException {
        return Files.write(file, List.of("type=rest", "uri=" + uri(), "header.X-Follower=true"));
    }

    /** As {@link #restProperties}, for going to the database itself. The warehouse must be a folder. */
    public Path jdbcProperties(Path file) throws IOException {
        return Files.write(
                file,
                List.of(
                        "type=jdbc",
                        "name=lake",
                        "uri=" + jdbcProperties.get("uri"),
                        "warehouse=" + jdbcProperties.get("warehouse")));
    }

    public void beforeNextCommit(Runnable rival) {
        beforeNextCommit.set(rival);
    }

    /** The reply is then out of date when it arrives. */
    public void afterNextLoadOfAFollower(Runnable change) {
        afterNextLoad.set(change);
    }

    public void setAwayForFollowers(boolean away) {
        awayForFollowers = away;
    }

    /** Followers then get a table only with the snapshots that its branches and tags name. */
    public void setAwayForFullLoads(boolean away) {
        awayForFullLoads = away;
    }

    /** @param json the {@code read-restrictions} of every table, or null for none */
    public void restrictReads(@Nullable String json) {
        restrictions = json;
    }

    /** Each is a {@code scan-planning-mode}, or null for none. */
    public void demandPlanning(@Nullable String ofCatalog, @Nullable String ofTables) {
        planningOfCatalog = ofCatalog;
        planningOfTables = ofTables;
    }

    /** Adds these fields to a table's description, for clients that ask for credentials. */
    public void vend(Map<String, ?> fields) {
        vended = fields;
    }

    public @Nullable String lastAuthorizationOfAFollower() {
        return authorization;
    }

    public void forbidToFollowers(String table) {
        forbiddenEnding = "/" + table;
    }

    public long connectionsOfFollowers() {
        return connectionsOfFollowers.get();
    }

    public void holdRequestsUntil(CompletableFuture<?> end) {
        silence = end;
    }

    public void holdNextLoadUntil(CompletableFuture<?> end) {
        nextLoad.set(end);
    }

    public long requestsOfFollowers() {
        return requestsOfFollowers.get();
    }

    public void rename(TableIdentifier from, TableIdentifier to) {
        catalog.renameTable(from, to);
    }

    @Override
    public void close() {
        http.stop(0);
        threads.shutdownNow();
        catalog.close();
    }

    private void handle(HttpExchange exchange) throws IOException {
        silence.join();
        if (exchange.getRequestURI().getPath().contains("/tables/")) {
            nextLoad.getAndSet(CompletableFuture.completedFuture(true)).join();
        }
        try (exchange) {
            if (exchange.getRequestURI().getPath().endsWith("/metrics")) {
                exchange.sendResponseHeaders(204, -1);
                return;
            }
            if (exchange.getRequestHeaders().containsKey("X-Follower")) {
                requestsOfFollowers.incrementAndGet();
                authorization = exchange.getRequestHeaders().getFirst("Authorization");
                String path = exchange.getRequestURI().getPath();
                if (path.endsWith("/config")) {
                    connectionsOfFollowers.incrementAndGet();
                }
                if (path.endsWith(forbiddenEnding)) {
                    fail(exchange, 403, new IllegalStateException("The grant is revoked"));
                    return;
                }
                if (awayForFollowers
                        || (awayForFullLoads
                                && TABLE.matcher(path).matches()
                                && modeOf(exchange) == SnapshotMode.ALL)) {
                    fail(exchange, 503, new IllegalStateException("The catalog is away"));
                    return;
                }
            }
            try {
                send(exchange, 200, answer(exchange));
            } catch (NoSuchTableException e) {
                fail(exchange, 404, e);
            } catch (CommitFailedException e) {
                fail(exchange, 409, e);
            } catch (RuntimeException e) {
                fail(exchange, 500, e);
            }
        }
    }

    private Object answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        Matcher table = TABLE.matcher(path);
        if (table.matches()) {
            TableIdentifier id = TableIdentifier.of(NAMESPACE, table.group(1));
            return switch (exchange.getRequestMethod()) {
                case "POST" -> {
                    beforeNextCommit.getAndSet(() -> {}).run();
                    yield commit(
                            id,
                            JSON.readValue(exchange.getRequestBody(), UpdateTableRequest.class),
                            exchange.getRequestHeaders().containsKey(FAVOURED));
                }
                case "DELETE" -> Map.of("dropped", catalog.dropTable(id, false));
                default -> {
                    Object reply = CatalogHandlers.loadTable(catalog, id, modeOf(exchange));
                    if (exchange.getRequestHeaders().containsKey("X-Follower")) {
                        afterNextLoad.getAndSet(() -> {}).run();
                    }
                    if (exchange.getRequestHeaders().containsKey("X-Iceberg-Access-Delegation")) {
                        yield JSON.<ObjectNode>valueToTree(reply).setAll(JSON.<ObjectNode>valueToTree(vended));
                    }
                    if (planningOfTables instanceof String mode) {
                        yield JSON.<ObjectNode>valueToTree(reply).putPOJO("config", Map.of(PLANNING_MODE, mode));
                    }
                    yield restrictions instanceof String some
                            ? JSON.<ObjectNode>valueToTree(reply).set("read-restrictions", JSON.readTree(some))
                            : reply;
                }
            };
        }
        return switch (exchange.getRequestMethod() + " " + path) {
            case "GET /v1/config" ->
                (planningOfCatalog instanceof String mode
                                ? ConfigResponse.builder().withDefault(PLANNING_MODE, mode)
                                : ConfigResponse.builder())
                        .build();
            case "GET /v1/namespaces" -> CatalogHandlers.listNamespaces(catalog, Namespace.empty());
            case "GET /v1/namespaces/db" -> CatalogHandlers.loadNamespace(catalog, NAMESPACE);
            case "GET /v1/namespaces/db/tables" -> CatalogHandlers.listTables(catalog, NAMESPACE);
            case "POST /v1/namespaces/db/tables" -> {
                CreateTableRequest request = JSON.readValue(exchange.getRequestBody(), CreateTableRequest.class);
                yield request.stageCreate()
                        ? CatalogHandlers.stageTableCreate(catalog, NAMESPACE, request)
                        : CatalogHandlers.createTable(catalog, NAMESPACE, request);
            }
            case "POST /v1/namespaces/db/register" ->
                CatalogHandlers.registerTable(
                        catalog, NAMESPACE, JSON.readValue(exchange.getRequestBody(), RegisterTableRequest.class));
            default -> {
                if (!path.endsWith("/metrics")) {
                    throw new NoSuchTableException("There is nothing at %s", path);
                }
                yield Map.of();
            }
        };
    }

    private Object commit(TableIdentifier id, UpdateTableRequest request, boolean favoured) {
        if (!favoured) {
            favouredTurn.join();
            return CatalogHandlers.updateTable(catalog, id, request);
        }
        try {
            Object reply = CatalogHandlers.updateTable(catalog, id, request);
            favouredTurn.complete(true);
            return reply;
        } catch (CommitFailedException lost) {
            if (favouredTurn.isDone()) {
                favouredTurn = new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, LONGEST_TURN_SECONDS, TimeUnit.SECONDS);
            }
            throw lost;
        }
    }

    private static SnapshotMode modeOf(HttpExchange exchange) {
        return "snapshots=refs".equals(exchange.getRequestURI().getQuery()) ? SnapshotMode.REFS : SnapshotMode.ALL;
    }

    private static void fail(HttpExchange exchange, int status, RuntimeException e) throws IOException {
        send(
                exchange,
                status,
                ErrorResponse.builder()
                        .responseCode(status)
                        .withType(e.getClass().getSimpleName())
                        .withMessage(e.toString())
                        .build());
    }

    private static void send(HttpExchange exchange, int status, Object reply) throws IOException {
        byte[] body = JSON.writeValueAsBytes(reply);
        exchange.getResponseHeaders().set("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
