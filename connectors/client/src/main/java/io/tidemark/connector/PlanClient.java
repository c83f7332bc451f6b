package io.tidemark.connector;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Json;
import io.tidemark.client.http.Reply;
import io.tidemark.client.http.Servers;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks a cluster for plans. Unless an index is required, it never fails a query: whatever goes wrong is a reason to scan. Threads can share one. */
public final class PlanClient implements AutoCloseable {
    /** How long a call looks for a server that shows signs of life. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** A process's first call also loads the HTTP client. */
    private static final Duration FIRST_WAIT = Duration.ofSeconds(3);

    static final String TABLES = "/v1/plans/tables";

    private record Listed(String name, List<Field> fields, String layout, List<Integer> covered) {}

    private final Supplier<TidemarkClient> forStatements;
    private final Servers servers;
    private final Duration timeout;
    private final KnownIndexes known;
    private final ExecutorService calls = Executors.newCachedThreadPool(work -> {
        Thread thread = new Thread(work, "tidemark-plan");
        thread.setDaemon(true);
        return thread;
    });

    /** Why the last call reached no server. Until one does, queries do not wait for {@link #indexes}. */
    private volatile @Nullable String away;

    /**
     * @param uris of servers, with commas between them
     * @param timeout for a whole plan
     */
    public PlanClient(String uris, @Nullable String token, Duration timeout) {
        this.servers = connect(uris, token, PATIENCE);
        this.timeout = timeout;
        this.forStatements = () -> SqlIndexes.connect(uris, token, timeout);
        this.known = new KnownIndexes(
                source -> CompletableFuture.supplyAsync(() -> list(source), calls)
                        .exceptionally(failure -> new Indexes(List.of(), whyOf(failure))),
                timeout.compareTo(FIRST_WAIT) < 0 ? timeout : FIRST_WAIT,
                System::nanoTime);
    }

    public static Servers connect(String uris, @Nullable String token, Duration patience) {
        return new Servers(serversIn(uris), token, null, patience);
    }

    static List<URI> serversIn(String uris) {
        return Stream.of(uris.split(",")).map(String::strip).map(URI::create).toList();
    }

    /** For one statement, whose caller closes it. */
    public SqlIndexes indexesOf(EngineTable table) {
        return new SqlIndexes(forStatements.get(), table);
    }

    /** As {@link #indexes}, but never an old answer, for a query that would fail on one. */
    public Indexes currentIndexes(Source source) {
        try {
            return list(source);
        } catch (TidemarkException e) {
            return new Indexes(List.of(), String.valueOf(e.getMessage()));
        }
    }

    /**
     * Returns only if the cluster says that it does not follow the table.
     *
     * @param reason why the query would scan
     * @param setting the one that asks for an index
     * @throws IndexRequired otherwise
     */
    public void refuseScan(Source source, String table, String reason, String setting) {
        String refusal = "Cannot scan " + table + ", since " + setting + " is on";
        JsonNode followers;
        try {
            followers = send(
                    Call.post(TABLES, Map.of("source", source)), body -> Json.MAPPER.readTree(body.readAllBytes()));
        } catch (TidemarkException e) {
            throw new IndexRequired(
                    refusal + " and Tidemark cannot say whether it follows the table: " + e.getMessage());
        }
        if (!followers.required("tables").isEmpty()) {
            throw new IndexRequired(refusal + ". It has " + reason);
        }
    }

    public Servers servers() {
        return servers;
    }

    /** Call it before asking for a plan. */
    public Indexes indexes(Source source) {
        String why = away;
        CompletableFuture<Indexes> answer = known.of(source);
        return why == null ? answer.join() : new Indexes(List.of(), why);
    }

    /** Gives {@link Plan.Estimate} or no help, and reads only indexes. */
    public Plan estimate(PlanRequest request) {
        return plan(request, Map.of("estimate", true));
    }

    /** Gives {@link Plan.Files} or no help. */
    public Plan positions(PlanRequest request) {
        return plan(request, Map.of());
    }

    /** Gives {@link Plan.Rows} if it can, and else as {@link #positions}. */
    public Plan rows(PlanRequest request, List<Term> columns) {
        return plan(
                request,
                Map.of(
                        "columns",
                        columns.stream()
                                .map(column -> Map.of("field", column.field().id(), "type", column.type()))
                                .toList()));
    }

    @Override
    public void close() {
        calls.shutdownNow();
        servers.close();
    }

    private Indexes list(Source source) {
        JsonNode reply = send(
                Call.post("/v1/plans/indexes", Map.of("source", source)),
                body -> Json.MAPPER.readTree(body.readAllBytes()));
        return new Indexes(
                Json.listOf(Listed.class, reply.path("indexes")).stream()
                        .map(index -> new Indexes.Index(
                                index.name,
                                index.fields,
                                index.layout.equals("sorted"),
                                index.covered.stream().map(Field::iceberg).toList()))
                        .toList(),
                reply.path("message").asText());
    }

    private Plan plan(PlanRequest request, Map<String, Object> wanted) {
        Future<Plan> plan = calls.submit(() -> send(Call.post("/v1/plans", request.json(wanted)), PlanClient::read));
        try {
            return plan.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            return new Plan.NoHelp("unavailable", whyOf(e));
        } catch (TimeoutException e) {
            return new Plan.NoHelp("unavailable", "Tidemark gave no plan in " + timeout.toMillis() + " ms");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new Plan.NoHelp("unavailable", "The query was interrupted");
        } finally {
            plan.cancel(true);
        }
    }

    private <T> T send(Call call, Servers.Reader<T> reader) {
        try {
            T answer = servers.send(call.asLengthy(), reader);
            away = null;
            return answer;
        } catch (TidemarkException e) {
            away = e.code() == ErrorCode.UNAVAILABLE && !Thread.currentThread().isInterrupted() ? e.getMessage() : null;
            throw e;
        }
    }

    private static Plan read(Reply reply) throws IOException {
        byte[] body = reply.readAllBytes();
        if (reply.header("Tidemark-Rows").isPresent()) {
            return new Plan.Rows(
                    Stream.of(reply.header("Tidemark-Indexes").orElse("").split(","))
                            .filter(name -> !name.isEmpty())
                            .toList(),
                    Long.parseLong(reply.header("Tidemark-Rows").get()),
                    body,
                    Boolean.parseBoolean(reply.header("Tidemark-Exact-Paths").orElse("")));
        }
        JsonNode plan = Json.MAPPER.readTree(body);
        List<String> indexes = Json.listOf(String.class, plan.path("indexes"));
        return switch (plan.path("help").asText()) {
            case "files" ->
                new Plan.Files(
                        indexes,
                        Json.listOf(PlannedFile.class, plan.required("files")),
                        plan.path("exact_paths").asBoolean());
            case "estimate" ->
                new Plan.Estimate(
                        indexes,
                        plan.path("row_count").asLong(),
                        plan.path("file_count").asLong());
            default ->
                new Plan.NoHelp(
                        plan.path("reason").asText(), plan.path("message").asText());
        };
    }

    private static String whyOf(Throwable failure) {
        return String.valueOf((failure.getCause() == null ? failure : failure.getCause()).getMessage());
    }
}
