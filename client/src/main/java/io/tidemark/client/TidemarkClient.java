package io.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Json;
import io.tidemark.client.http.LongCall;
import io.tidemark.client.http.Servers;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to a cluster. It is safe to share between threads, as are its tables, indexes and writers.
 *
 * <p>Calls spread over the servers, and are repeated on another while one is down, frozen or unavailable. Errors are
 * {@link TidemarkException}s, whose code says what went wrong.
 */
public final class TidemarkClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TidemarkClient.class);
    private static final int FILES_ACCEPTED_AT_ONCE = 1000;
    private final SystemScheduler scheduler = new SystemScheduler();

    private final Map<String, GivenInstants> givenInstants = new ConcurrentHashMap<>();
    private final Servers servers;
    private final @Nullable ObjectStore store;

    private TidemarkClient(Builder builder) {
        boolean plain = builder.urls.stream().noneMatch(url -> "https".equals(url.getScheme()));
        SSLContext tls = plain ? Certificates.trustingNone() : builder.tls;
        this.servers = new Servers(builder.urls, builder.token, tls, builder.patience);
        this.store = builder.store;
    }

    public static Builder builder(List<URI> servers) {
        return new Builder(servers);
    }

    public static final class Builder {
        private final List<URI> urls;
        private @Nullable String token;
        private @Nullable SSLContext tls;
        private @Nullable ObjectStore store;
        private Duration patience = Duration.ofMinutes(1);

        private Builder(List<URI> urls) {
            this.urls = List.copyOf(urls);
        }

        public Builder token(@Nullable String token) {
            this.token = token;
            return this;
        }

        /** In place of the JVM's default. */
        public Builder tls(SSLContext tls) {
            this.tls = tls;
            return this;
        }

        /** Trusts only the PEM certificates in this file. */
        public Builder trust(Path certificates) {
            return tls(Certificates.trusting(certificates));
        }

        /** The cluster's store, which the caller closes. Writers upload straight to it; without one, through a server. */
        public Builder store(ObjectStore store) {
            this.store = store;
            return this;
        }

        /** How long a call is repeated before it fails as {@code unavailable}. One minute by default. */
        public Builder patience(Duration patience) {
            if (patience.compareTo(Duration.ofMillis(100)) < 0) {
                throw ErrorCode.INVALID.error("Invalid patience " + patience + ": it must be at least 100 ms");
            }
            this.patience = patience;
            return this;
        }

        public TidemarkClient build() {
            return new TidemarkClient(this);
        }
    }

    /**
     * Throws {@code exists} if the name is in use.
     *
     * @param key empty for a table that only appends
     * @param retention how long older instants stay readable; null for the default
     */
    public Table createTable(
            String name, List<ColumnDefinition> columns, List<String> key, @Nullable Duration retention) {
        return createTable(name, columns, key, retention, null);
    }

    /** @param erasure how long a dead row may stay in a file, even an imported one; null for the default, which spares those */
    public Table createTable(
            String name,
            List<ColumnDefinition> columns,
            List<String> key,
            @Nullable Duration retention,
            @Nullable Duration erasure) {
        return createTable(name, columns, key, retention, erasure, List.of());
    }

    /** @param guessed as for {@link Table#markGuessed} */
    public Table createTable(
            String name,
            List<ColumnDefinition> columns,
            List<String> key,
            @Nullable Duration retention,
            @Nullable Duration erasure,
            List<String> guessed) {
        return createTable(new NewTable(name, columns, key, null, retention, erasure, null, guessed));
    }

    public Table createTable(NewTable definition) {
        post("/v1/tables", definition.json());
        return table(definition.name());
    }

    /**
     * Makes a table that follows an Iceberg table, and returns when it has that table's current snapshot.
     *
     * @param catalog one that the nodes were started with
     * @param source {@code namespace.name}
     * @param retention how long older snapshots stay readable; null for the default
     */
    public Table follow(String name, String catalog, String source, @Nullable Duration retention) {
        return follow(name, catalog, source, retention, List.of());
    }

    /** The same, and the builds of these indexes have begun when it returns. */
    public Table follow(
            String name, String catalog, String source, @Nullable Duration retention, List<IndexDefinition> indexes) {
        return follow(name, Json.object().put("catalog", catalog).put("source", source), retention, indexes);
    }

    /**
     * Makes a table that follows a Delta table, and returns when it has that table's latest version.
     *
     * @param uri of the table's folder, in a place that the nodes allow
     * @param retention how long older versions stay readable; null for the default
     */
    public Table followDelta(String name, String uri, @Nullable Duration retention) {
        return followDelta(name, uri, retention, null, List.of());
    }

    /**
     * The same for a table whose partitions have times with no zone. If the table follows that URI already, this gives it the zone.
     *
     * @param zone the one that the source's writers have used
     */
    public Table followDelta(String name, String uri, @Nullable Duration retention, ZoneId zone) {
        return followDelta(name, uri, retention, zone, List.of());
    }

    /** The same, with or without a zone, and the builds of these indexes have begun when it returns. */
    public Table followDelta(
            String name,
            String uri,
            @Nullable Duration retention,
            @Nullable ZoneId zone,
            List<IndexDefinition> indexes) {
        ObjectNode source = Json.object().put("delta", uri);
        return follow(name, zone == null ? source : source.put("zone", zone.getId()), retention, indexes);
    }

    private Table follow(String name, ObjectNode source, @Nullable Duration retention, List<IndexDefinition> indexes) {
        ObjectNode body = IndexDefinition.listIn(source.put("table", name), indexes);
        if (retention != null) {
            body.put("retain_seconds", retention.toSeconds());
        }
        post("/v1/follows", body);
        return table(name);
    }

    /** Both are 0 unless the server knows of a large take-in that is under way. */
    public record FollowProgress(long takenFiles, long expectedFiles) {}

    /** Call it while another thread waits in {@link #follow}. */
    public FollowProgress followProgress(String name) {
        JsonNode reply = get("/v1/follows/" + Call.escape(name));
        return new FollowProgress(
                reply.path("taken_files").asLong(), reply.path("expected_files").asLong());
    }

    /**
     * Copies the running cluster, and returns when the copy has every commit that was acknowledged before this call. It
     * goes on through another server if one fails. Interrupting the thread stops it, and a later call goes on from there.
     *
     * @param uri a folder or bucket in a place that the nodes allow, which is empty or has this cluster's backup
     */
    public BackupOutcome backUp(String uri, Consumer<BackupOutcome.Progress> onProgress) {
        LongCall call = new LongCall(servers, Call.post("/v1/backups", Map.of("uri", uri)), json -> {
            BackupOutcome.Progress progress = Json.as(BackupOutcome.Progress.class, json);
            onProgress.accept(progress);
            return progress.copiedObjects() > 0;
        });
        return Json.as(BackupOutcome.class, call.result());
    }

    public BackupOutcome backUp(String uri) {
        return backUp(uri, progress -> {});
    }

    /** A handle; no request is made. */
    public Table table(String name) {
        return new Table(servers, scheduler, store, name, givenInstants);
    }

    public List<String> tableNames() {
        return Json.listOf(String.class, get("/v1/tables").path("tables"));
    }

    /** The columns of a Parquet file in a place that the cluster may import from. */
    public List<ColumnDefinition> columnsOf(String fileUri) {
        return Json.listOf(
                ColumnDefinition.class,
                get("/v1/columns?file=" + Call.escape(fileUri)).path("columns"));
    }

    /** The files that importing a file or a folder would take. */
    public List<String> filesAt(String placeUri) {
        return files("place=" + Call.escape(placeUri), file -> {});
    }

    /** As {@link #filesAt}, without the files of a folder that the table has already taken. */
    public List<String> newFilesAt(String placeUri, String table) {
        return newFilesAt(
                placeUri,
                table,
                file -> LOG.warn("Cannot tell whether {} has changed since table {} took it", file, table));
    }

    /** @param unverified gets each file that is left out, though nothing shows whether it has been rewritten or given up */
    public List<String> newFilesAt(String placeUri, String table, Consumer<String> unverified) {
        return files("place=" + Call.escape(placeUri) + "&new_to=" + Call.escape(table), unverified);
    }

    /**
     * Tells a table, for good, that the files of a folder which it took, no longer reads and cannot find now are gone on purpose.
     * Until then it imports no new file, since that might hold their rows again. Returns how many they were.
     *
     * @param placeUri a folder, or a file for just its own folder
     */
    public int acceptMissingFiles(String placeUri, String table) {
        String path = "/v1/tables/" + Call.escape(table) + "/missing-files";
        List<String> missing = Json.listOf(
                String.class,
                servers.json(Call.get(path + "?place=" + Call.escape(placeUri)).asLengthy())
                        .path("files"));
        for (int from = 0; from < missing.size(); from += FILES_ACCEPTED_AT_ONCE) {
            post(
                    path,
                    Map.of("accept", missing.subList(from, Math.min(missing.size(), from + FILES_ACCEPTED_AT_ONCE))));
        }
        return missing.size();
    }

    private List<String> files(String query, Consumer<String> unverified) {
        JsonNode reply = servers.json(Call.get("/v1/files?" + query).asLengthy());
        reply.path("unverified").forEach(file -> unverified.accept(file.asText()));
        return Json.listOf(String.class, reply.path("files"));
    }

    /** Where the cluster's store is, for {@link io.tidemark.store.Stores#open}. */
    public StoreConfig storeConfig() {
        return Json.as(StoreConfig.class, get("/v1/store")).existing();
    }

    /** Any route of the HTTP API. */
    public JsonNode get(String path) {
        return servers.json(Call.get(path));
    }

    /** Any route of the HTTP API. The request may be sent more than once. */
    public JsonNode post(String path, Object json) {
        return servers.json(Call.post(path, json).asLengthy().tagged());
    }

    @Override
    public void close() {
        servers.close();
        scheduler.close();
    }
}
