package io.tidemark.iceberg.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.Locations;
import io.tidemark.timeline.state.SourceName;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One catalog's client. It connects on first use, so a node starts while the catalog is away. */
final class SourceCatalog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceCatalog.class);

    /** Reads wait for a look, and the next one comes soon. */
    static final Map<String, String> DEFAULTS = Map.of(
            "rest.client.max-retries", "1",
            "rest.client.connection-timeout-ms", "3000",
            "rest.client.socket-timeout-ms", "8000");

    /** A JDBC client would otherwise create or alter its tables. */
    private static final Map<String, String> READ_ONLY =
            Map.of("jdbc.init-catalog-tables", "false", "jdbc.schema-version", "V0");

    private static final int MOST_REPEATED_LOADS = 32;
    private static final Duration SHARED_ATTEMPT = Duration.ofSeconds(2);

    /** @param use each load holds its read lock */
    private record Client(Catalog catalog, AutoCloseable closer, ReadWriteLock use) {
        Client(Catalog catalog, AutoCloseable closer) {
            this(catalog, closer, new ReentrantReadWriteLock());
        }
    }

    private record Attempt(CompletableFuture<Client> outcome, long startNanos) {}

    private final String name;
    private final Scheduler scheduler;
    private final Runnable onNewDemands;
    private final Map<String, String> properties = new HashMap<>(DEFAULTS);
    private final StoreFileIO io;
    private final Semaphore repeatedLoads = new Semaphore(MOST_REPEATED_LOADS);
    private final AtomicReference<@Nullable Attempt> connecting = new AtomicReference<>();
    private final AtomicReference<@Nullable String> planningMode = new AtomicReference<>();
    private final AtomicReference<@Nullable Client> client = new AtomicReference<>();

    /** @param onNewDemands runs when the catalog has changed what it asks of its clients, so that all tables must be read again */
    SourceCatalog(
            String name,
            Map<String, String> given,
            Map<String, String> fileIo,
            StoreFileIO io,
            Scheduler scheduler,
            Runnable onNewDemands) {
        this.scheduler = scheduler;
        this.onNewDemands = onNewDemands;
        this.name = given.getOrDefault("name", name);
        this.io = io;
        // Iceberg's rule is for the names of new tables. It would call a table with a hyphen absent, without asking
        // Glue.
        properties.put("glue.skip-name-validation", "true");
        properties.putAll(given);
        properties.putAll(READ_ONLY);
        // Following needs the whole log of snapshots.
        properties.remove("snapshot-loading-mode");
        properties.putAll(fileIo);
    }

    /** Empty if the source has the version that the load knows. */
    Optional<TableMetadata> load(SourceName source, MetadataLoad load) {
        return load.run(() -> read(source, load));
    }

    private TableMetadata read(SourceName source, MetadataLoad load) {
        TableIdentifier table = identifierOf(source);
        if (isOfType(properties, CatalogUtil.ICEBERG_CATALOG_TYPE_HIVE, CatalogUtil.ICEBERG_CATALOG_HIVE)
                // Iceberg's client takes the choice of a catalog only from Hadoop's own files.
                && (!HiveMetastore.hasOwnClient() || HiveMetastore.catalogIn(properties) != null)) {
            return TableMetadataParser.read(load.open(io, new HiveMetastore(properties).metadataFileOf(table)));
        }
        if (isOfType(properties, CatalogUtil.ICEBERG_CATALOG_TYPE_HADOOP, CatalogUtil.ICEBERG_CATALOG_HADOOP)) {
            // Iceberg's client for these needs all of Hadoop, and its file systems would bypass the allowed places.
            return TableMetadataParser.read(load.open(
                    io,
                    io.currentOfHadoopTable(
                            Locations.asFolder(properties.getOrDefault(CatalogProperties.WAREHOUSE_LOCATION, ""))
                                    + String.join("/", source.levels()))));
        }
        boolean glue = isOfType(properties, CatalogUtil.ICEBERG_CATALOG_TYPE_GLUE, CatalogUtil.ICEBERG_CATALOG_GLUE);
        if (glue && table.namespace().length() > 1) {
            // Iceberg's client would leave out the levels in the middle, and load another table.
            throw ErrorCode.INVALID.error(
                    "Invalid source '" + source.table() + "': write a table in Glue as database.table");
        }
        Client connected = connect();
        connected.use.readLock().lock();
        try {
            TableMetadata metadata = load(connected, table);
            // A client may leave older snapshots to a second request, whose failure belongs here.
            var unused = metadata.snapshots();
            return metadata;
        } catch (ArrayIndexOutOfBoundsException e) {
            // If there is no db.history, the client looks for the history of a table "db" that has no database.
            throw glue && MetadataTableType.from(table.name()) != null ? new NoSuchTableException(e, "%s", table) : e;
        } finally {
            connected.use.readLock().unlock();
        }
    }

    private static TableMetadata load(Client connected, TableIdentifier table) {
        if (!(connected.catalog.loadTable(table) instanceof HasTableOperations loaded)) {
            throw ErrorCode.INVALID.error("Cannot follow " + table + ": it is not a table of data");
        }
        return loaded.operations().current();
    }

    Semaphore repeatedLoads() {
        return repeatedLoads;
    }

    /** The clients of JDBC and Hive have two, which lost requests can hold for good. */
    boolean mayRunOutOfConnections() {
        return !isRest(properties);
    }

    CatalogSecrets secrets() {
        return new CatalogSecrets(properties);
    }

    static TableIdentifier identifierOf(SourceName source) {
        return TableIdentifier.of(source.levels().toArray(String[]::new));
    }

    /** A client reads its catalog's configuration only when it connects, and that may come to demand the catalog's plans. */
    void rereadConfig() {
        if (client.get() instanceof Client old && old.closer instanceof RESTSessionCatalog known) {
            try (RESTSessionCatalog fresh = restClient(name, properties, _ -> io)) {
                if (!ReadRestrictions.planningModeIn(fresh.properties())
                        .equals(ReadRestrictions.planningModeIn(known.properties()))) {
                    reconnect();
                }
            } catch (IOException | RuntimeException e) {
                LOG.debug(
                        "Cannot read the configuration of catalog {}: {}",
                        name,
                        secrets().hiddenIn(e.toString()));
            }
        }
    }

    /** The next load connects again. It waits for the loads of other tables to end. */
    void reconnect() {
        if (client.getAndSet(null) instanceof Client old) {
            old.use.writeLock().lock();
            try {
                close(old);
            } finally {
                old.use.writeLock().unlock();
            }
        }
    }

    /** As {@link #reconnect}, but it cuts off the loads that are under way. */
    @Override
    public void close() {
        close(client.getAndSet(null));
    }

    private static void close(@Nullable Client old) {
        if (old != null) {
            closeQuietly(old.closer);
        }
    }

    static void closeQuietly(AutoCloseable client) {
        try {
            client.close();
        } catch (Exception e) {
            LOG.debug("Cannot close the client of a catalog", e);
        }
    }

    /** All loads share one attempt, unless that has been silent for so long that its request may be lost. */
    private Client connect() {
        while (true) {
            if (client.get() instanceof Client connected) {
                return connected;
            }
            Attempt own = new Attempt(new CompletableFuture<>(), scheduler.nanoTime());
            Attempt shared = Objects.requireNonNull(connecting.updateAndGet(other -> other != null
                            && !other.outcome.isDone()
                            && patienceWith(other).isPositive()
                    ? other
                    : own));
            if (shared.equals(own)) {
                try {
                    own.outcome.complete(install(isRest(properties) ? rest() : byClassName()));
                } catch (RuntimeException | Error e) {
                    own.outcome.completeExceptionally(e);
                }
                connecting.compareAndSet(own, null);
            }
            if (scheduler.awaitDone(shared.outcome, patienceWith(shared))) {
                return scheduler.await(shared.outcome);
            }
        }
    }

    private Duration patienceWith(Attempt attempt) {
        return Collections.max(List.of(Duration.ZERO, SHARED_ATTEMPT.minus(scheduler.since(attempt.startNanos))));
    }

    private Client install(Client made) {
        if (made.closer instanceof RESTSessionCatalog rest) {
            String mode = ReadRestrictions.planningModeIn(rest.properties());
            if (planningMode.getAndSet(mode) instanceof String before && !before.equals(mode)) {
                onNewDemands.run();
            }
        }
        if (client.compareAndExchange(null, made) instanceof Client earlier) {
            close(made);
            return earlier;
        }
        return made;
    }

    private Client rest() {
        RESTSessionCatalog catalog = restClient(name, properties, _ -> io);
        return new Client(catalog.asCatalog(SessionCatalog.SessionContext.createEmpty()), catalog);
    }

    /** A REST catalog may tell its clients which file access to load, so this one is given ours outright. */
    static RESTSessionCatalog restClient(
            String name, Map<String, String> properties, Function<Map<String, String>, FileIO> fileIo) {
        RESTSessionCatalog catalog = new RESTSessionCatalog(
                config -> new ConditionalClient(HTTPClient.builder(config)
                        .uri(config.get(CatalogProperties.URI))
                        .withHeaders(RESTUtil.configHeaders(config))
                        .withObjectMapper(new ReadRestrictions(config).mapper())
                        .build()),
                (_, config) -> fileIo.apply(config));
        try {
            Map<String, String> own = new HashMap<>(properties);
            // In a file that was written for Spark it is a wish, and no demand of the catalog's.
            own.remove(ReadRestrictions.PLANNING_MODE);
            catalog.initialize(name, own);
            return catalog;
        } catch (RuntimeException e) {
            closeQuietly(catalog);
            throw e;
        }
    }

    private Client byClassName() {
        try {
            Catalog catalog = CatalogUtil.buildIcebergCatalog(name, properties, null);
            return new Client(catalog, catalog instanceof AutoCloseable closeable ? closeable : () -> {});
        } catch (IllegalArgumentException | UnsupportedOperationException | LinkageError e) {
            throw ErrorCode.INVALID.error(
                    "Cannot load the client of catalog '" + name
                            + "'. Check its properties, and put the jars of a catalog other than rest, glue, hive, jdbc or hadoop on TIDEMARK_CLASSPATH. "
                            + e.getMessage(),
                    e);
        }
    }

    static boolean isRest(Map<String, String> properties) {
        return isOfType(properties, CatalogUtil.ICEBERG_CATALOG_TYPE_REST, CatalogUtil.ICEBERG_CATALOG_REST);
    }

    private static boolean isOfType(Map<String, String> properties, String type, String className) {
        return type.equalsIgnoreCase(properties.get(CatalogUtil.ICEBERG_CATALOG_TYPE))
                || className.equals(properties.get(CatalogProperties.CATALOG_IMPL));
    }
}
