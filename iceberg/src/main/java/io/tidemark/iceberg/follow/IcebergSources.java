package io.tidemark.iceberg.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.SourceName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** A node's catalogs. Concurrent looks at one table share a request. */
public final class IcebergSources implements Sources, AutoCloseable {
    private static final Duration LONGEST_LOOK = Duration.ofSeconds(30);

    /** What a failed connection may repeat of its address. */
    private static final Pattern SECRETS = Pattern.compile("(?i)(?<=://)[^/@\\s]+(?=@)|(?<=password=)[^&;\\s]+");

    private final Scheduler scheduler;
    private final ImportPolicy policy;
    private final StoreFileIO io;
    private final String registration;
    private final Map<String, SourceCatalog> catalogs = new TreeMap<>();
    private final Map<SourceName, SharedRuns<TableMetadata>> looks = new ConcurrentHashMap<>();

    /** @param properties of each catalog, by its name, as Spark takes them */
    public IcebergSources(
            Map<String, Map<String, String>> properties, ObjectStore store, ImportPolicy policy, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.policy = policy;
        this.io = guarded(store);
        this.registration = scheduler.uniqueName();
        Map<String, String> fileIo = CatalogFileIO.register(registration, io);
        properties.forEach((name, given) -> catalogs.put(name, new SourceCatalog(name, given, fileIo, io)));
    }

    @Override
    public SourceHead look(SourceName name) {
        TableMetadata metadata = metadata(name);
        return Json.read("metadata of " + name, () -> new IcebergHead(metadata));
    }

    @Override
    public SourceReader reader(String layout, ObjectStore store, ParquetFiles parquet) {
        return new IcebergReader(SourceLayout.parse(layout), guarded(store), store, parquet);
    }

    /** As {@link #look}, in Iceberg's own terms. */
    public TableMetadata metadata(SourceName name) {
        SourceCatalog catalog = catalogs.get(name.catalog());
        if (catalog == null) {
            throw ErrorCode.INVALID.error("There is no catalog '" + name.catalog() + "'. This node has "
                    + catalogs.keySet() + ". Start every server with --catalog " + name.catalog() + "=FILE.");
        }
        try {
            return scheduler.await(looks.computeIfAbsent(
                            name, _ -> new SharedRuns<>(scheduler, Sources.GAP_OF_LOOKS, () -> load(catalog, name)))
                    .next());
        } catch (TidemarkException e) {
            looks.remove(name);
            throw e;
        }
    }

    public StoreFileIO io() {
        return io;
    }

    @Override
    public void close() {
        catalogs.values().forEach(SourceCatalog::close);
        CatalogFileIO.unregister(registration);
    }

    private StoreFileIO guarded(ObjectStore store) {
        return new StoreFileIO(store, path -> policy.check(IcebergPaths.toUri(path)));
    }

    private TableMetadata load(SourceCatalog catalog, SourceName name) {
        CompletableFuture<TableMetadata> loading = scheduler.fork(() -> {
            try {
                return catalog.load(name.table());
            } catch (RuntimeException first) {
                // The connection may have been idle too long, or the source's cleanup has just taken the metadata file.
                return catalog.load(name.table());
            }
        });
        try {
            if (!scheduler.awaitDone(loading, LONGEST_LOOK)) {
                throw new IllegalStateException("no answer in " + LONGEST_LOOK.toSeconds() + " s");
            }
            return scheduler.await(loading);
        } catch (NoSuchTableException | NoSuchNamespaceException e) {
            throw ErrorCode.NOT_FOUND.error("Catalog '" + name.catalog() + "' has no table " + name.table(), e);
        } catch (RuntimeException e) {
            List<Throwable> causes = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .toList();
            for (Throwable cause : causes) {
                if (cause instanceof TidemarkException own) {
                    throw own;
                }
            }
            scheduler.start(catalog::close);
            String why = causes.stream()
                    .map(Throwable::getMessage)
                    .filter(Objects::nonNull)
                    .distinct()
                    .collect(Collectors.joining(": "));
            throw ErrorCode.UNAVAILABLE.error("Cannot load " + name.table() + " from catalog '" + name.catalog() + "': "
                    + SECRETS.matcher(why).replaceAll("***"));
        }
    }
}
