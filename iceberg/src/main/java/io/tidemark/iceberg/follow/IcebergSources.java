package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.iceberg.follow.KeptMetadata.Loaded;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.NamedFiles;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchIcebergTableException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.ServiceFailureException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import org.jspecify.annotations.Nullable;

/** A node's catalogs. Concurrent looks at one table share a request. */
public final class IcebergSources implements Sources, AutoCloseable {
    public static final String LOADS = "tidemark.catalog.loads";

    private static final int NEWEST_FORMAT_VERSION = 3;
    private static final int MOST_LOOKS_AT_ONCE = 4;
    private static final Duration LONGEST_LOOK = Duration.ofSeconds(30);
    private static final Duration GAP_OF_RECONNECTS = Duration.ofSeconds(10);
    private static final Duration GAP_OF_CONFIG_READS = Duration.ofMinutes(1);
    private static final Duration LOOKS_KEPT_UNUSED = Duration.ofMinutes(5);
    private static final Duration MARKS_KEPT_UNUSED = Duration.ofDays(1);

    /** What is left in memory of a source that is not in use. */
    private record Marked(MetadataLoad.Version version, String location, String place, String mark) {}

    private final Scheduler scheduler;
    private final ObjectStore ownStore;
    private final Function<String, ImportPolicy> policies;
    private final String registration;
    private final LongAdder loads = new LongAdder();
    private final BiConsumer<SourceName, TableMetadata> onLoad;
    private final Map<String, SourceCatalog> catalogs = new TreeMap<>();
    private final KeptMetadata kept;
    private final Cache<SourceName, Marked> marks;
    private final Cache<SourceName, Looks<Loaded>> looks;
    private final Map<String, Long> reconnectedNanos = new ConcurrentHashMap<>();
    private final Map<String, Long> configReadNanos = new ConcurrentHashMap<>();

    /** @param properties of each catalog, by its name, as Spark takes them */
    public IcebergSources(
            Map<String, Map<String, String>> properties, ObjectStore store, ImportPolicy policy, Scheduler scheduler) {
        this(properties, store, _ -> policy, scheduler, (_, _) -> {});
    }

    /**
     * @param policies the places that a catalog's tables may read, by its name
     * @param onLoad is told of each table's metadata before any of its files is read
     */
    public IcebergSources(
            Map<String, Map<String, String>> properties,
            ObjectStore store,
            Function<String, ImportPolicy> policies,
            Scheduler scheduler,
            BiConsumer<SourceName, TableMetadata> onLoad) {
        this.onLoad = onLoad;
        this.scheduler = scheduler;
        this.ownStore = store;
        this.policies = policies;
        this.registration = scheduler.uniqueName();
        this.kept = new KeptMetadata(scheduler);
        this.marks = forgettingAfter(MARKS_KEPT_UNUSED);
        this.looks = forgettingAfter(LOOKS_KEPT_UNUSED);

        properties.forEach((name, given) -> {
            StoreFileIO io = guarded(name, store);
            catalogs.put(
                    name,
                    new SourceCatalog(
                            name,
                            given,
                            CatalogFileIO.register(registration + name, io),
                            io,
                            scheduler,
                            () -> kept.forgetAllOf(name)));
        });
    }

    private <V> Cache<SourceName, V> forgettingAfter(Duration unused) {
        return Caffeine.newBuilder()
                .expireAfterAccess(unused)
                .ticker(scheduler::nanoTime)
                .executor(Runnable::run)
                .build();
    }

    @Override
    public SourceHead look(SourceName name) {
        return markedHeadOf(name, loadShared(name));
    }

    @Override
    public String mark(SourceName name) {
        Marked before = marks.getIfPresent(name);
        boolean stands = before != null && before.place.equals(placeOf(name, before.location));
        Optional<Loaded> changed =
                load(catalogOf(name), name, before == null ? null : before.version, stands, new AtomicInteger());
        if (changed.isEmpty()) {
            return Objects.requireNonNull(before).mark;
        }
        onLoad.accept(name, changed.get().metadata());
        String mark = markedHeadOf(name, changed.get()).mark();
        if (before != null && !mark.equals(before.mark)) {
            // Its follower is about to ask for it.
            kept.keep(name, changed.get());
        }
        return mark;
    }

    @Override
    public Optional<String> versionWith(SourceName name, String mark) {
        return Optional.ofNullable(marks.getIfPresent(name))
                .filter(known -> known.mark.equals(mark))
                .map(known -> Json.object()
                        .put("tag", known.version.tag())
                        .put("bytes", known.version.jsonBytes())
                        .put("location", known.location)
                        .put("place", known.place)
                        .toString());
    }

    @Override
    public void recall(SourceName name, String mark, String version) {
        JsonNode stored = Json.parse(version);
        marks.asMap()
                .putIfAbsent(
                        name,
                        new Marked(
                                new MetadataLoad.Version(
                                        stored.path("tag").asText(),
                                        stored.path("bytes").asLong()),
                                stored.path("location").asText(),
                                stored.path("place").asText(),
                                mark));
    }

    @Override
    public boolean needsWholeLoad(SourceName name) {
        return marks.getIfPresent(name) != null && !kept.has(name);
    }

    private SourceHead markedHeadOf(SourceName name, Loaded loaded) {
        IcebergHead head = icebergHeadOf(name, loaded.metadata());
        if (!(loaded.version() instanceof MetadataLoad.Version version)) {
            marks.invalidate(name);
        } else if (!(marks.getIfPresent(name) instanceof Marked known
                && known.version.equals(version)
                && known.place.equals(head.place()))) {
            marks.put(name, new Marked(version, loaded.metadata().location(), head.place(), head.mark()));
        }
        return head;
    }

    @Override
    public List<String> names() {
        return List.copyOf(catalogs.keySet());
    }

    public SourceHead headOf(SourceName name, TableMetadata metadata) {
        return icebergHeadOf(name, metadata);
    }

    private IcebergHead icebergHeadOf(SourceName name, TableMetadata metadata) {
        return Json.read(
                "metadata of " + name,
                () -> new IcebergHead(name.catalog(), metadata, placeOf(name, metadata.location())));
    }

    /** A folder may move and leave a link behind. Only the table's files need to lie in an allowed place. */
    private String placeOf(SourceName name, String location) {
        try {
            return guarded(name.catalog(), ownStore).locate(location);
        } catch (TidemarkException elsewhere) {
            return location;
        }
    }

    @Override
    public SourceReader reader(String layout, ObjectStore store, Scheduler threads, ReadCache cache) {
        return new IcebergReader(
                new Manifests(SourceLayout.parse(layout), guarded(IcebergHead.catalogIn(layout), store)),
                store,
                threads,
                cache);
    }

    @Override
    public Optional<OverwriteWatch> watch(SourceName name) {
        return Optional.of(new ManifestWatch(guarded(name.catalog(), ownStore), ownStore, scheduler));
    }

    @Override
    public List<String> namingOtherFiles(List<ObjectInfo> metadata, TableState state, ParquetFiles parquet) {
        boolean ofIceberg =
                state.following() != null && !state.following().source().delta();
        return new NamedFiles(ownStore, parquet, scheduler)
                .namingOthers(metadata, state, ofIceberg ? io(state)::locate : path -> path);
    }

    /** As {@link #look}, in Iceberg's own terms. */
    public TableMetadata metadata(SourceName name) {
        return loadShared(name).metadata();
    }

    private Loaded loadShared(SourceName name) {
        SourceCatalog catalog = catalogOf(name);
        Loaded loaded = looks.get(name, _ -> looksAt(catalog, name)).next();
        onLoad.accept(name, loaded.metadata());
        return loaded;
    }

    private SourceCatalog catalogOf(SourceName name) {
        SourceCatalog catalog = catalogs.get(name.catalog());
        if (catalog == null) {
            throw ErrorCode.INVALID.error("There is no catalog '" + name.catalog() + "'. This node has "
                    + catalogs.keySet() + ". Start every server with --catalog " + name.catalog() + "=FILE.");
        }
        return catalog;
    }

    /** Gives the ids of the columns that one of the table's files has, from its fields. */
    public static Function<List<FileField>, Set<Integer>> columnsHeld(TableMetadata metadata) {
        SourceLayout layout = SourceLayout.of(metadata);
        return fields -> FileBinding.columnsHeld(fields, layout);
    }

    /** Reads the footer of one of the table's data files, and binds the file as a follower would. */
    public Function<DataFile, ParquetSource> inspector(TableState table, TableMetadata metadata, ParquetFiles parquet) {
        SourceLayout layout = SourceLayout.of(metadata);
        Manifests manifests = new Manifests(layout, io(table));
        return planned -> {
            SourceFile file = manifests.describe(planned);
            return parquet.inspectUnchecked(file.location(), new FileBinding(file, layout)::of);
        };
    }

    public static boolean mayBeUnsound(TableMetadata metadata) {
        return SourceLayout.droppedPartitionSources(metadata).findAny().isPresent();
    }

    /** Throws {@code invalid} for a snapshot whose rows a follower could not tell either. */
    public void requireSound(TableState table, TableMetadata metadata, long snapshotId, ReadCache cache) {
        if (mayBeUnsound(metadata)) {
            Manifests manifests = new Manifests(SourceLayout.of(metadata), io(table));
            new ErasedPartitions(manifests, scheduler, cache)
                    .refuse(manifests.cached(SnapshotParser.toJson(metadata.snapshot(snapshotId), false), cache));
        }
    }

    /** How often a catalog has been asked for a table. */
    public long loads() {
        return loads.sum();
    }

    /** Reads what a followed table may. */
    public StoreFileIO io(TableState table) {
        return guarded(Objects.requireNonNull(table.following()).source().catalog(), ownStore);
    }

    @Override
    public void close() {
        catalogs.values().forEach(SourceCatalog::close);
        kept.close();
        catalogs.keySet().forEach(name -> CatalogFileIO.unregister(registration + name));
    }

    private StoreFileIO guarded(String catalog, ObjectStore store) {
        ImportPolicy policy = policies.apply(catalog);
        return new StoreFileIO(store, path -> policy.check(IcebergPaths.toUri(path)));
    }

    /** The connection works, and the fault may be one table's. */
    private static boolean isAnswer(RuntimeException e) {
        return e instanceof ForbiddenException
                || e instanceof BadRequestException
                || e instanceof ServiceFailureException
                || e instanceof ServiceUnavailableException;
    }

    /** Some catalogs give such an answer to an old token, so a new one is still tried now and then. */
    private boolean mayReconnect(String catalog) {
        return isDue(reconnectedNanos, catalog, GAP_OF_RECONNECTS);
    }

    private boolean isDue(Map<String, Long> lastNanos, String catalog, Duration gap) {
        long now = scheduler.nanoTime();
        return lastNanos.merge(catalog, now, (last, _) -> now - last < gap.toNanos() ? last : now) == now;
    }

    /** The library would read the parts of the draft that it knows, and pass over the rest. */
    private static TableMetadata requireKnownVersion(SourceName name, TableMetadata metadata) {
        if (metadata.formatVersion() > NEWEST_FORMAT_VERSION) {
            throw ErrorCode.INVALID.error(
                    "Cannot follow " + name + ": it has Iceberg's format version " + metadata.formatVersion()
                            + ", and only versions 1 to " + NEWEST_FORMAT_VERSION + " can be followed");
        }
        return metadata;
    }

    private Looks<Loaded> looksAt(SourceCatalog catalog, SourceName name) {
        Runnable unblock = () -> {
            if (catalog.mayRunOutOfConnections() && mayReconnect(name.catalog())) {
                scheduler.start(catalog::reconnect);
            }
        };
        AtomicInteger arriving = new AtomicInteger();
        return new Looks<>(
                scheduler,
                catalog.mayRunOutOfConnections() ? 1 : MOST_LOOKS_AT_ONCE,
                new RepeatedQuestion<>(
                        scheduler,
                        catalog.repeatedLoads(),
                        () -> loadUnlessKept(catalog, name, arriving),
                        () -> arriving.get() > 0,
                        unblock));
    }

    private Loaded loadUnlessKept(SourceCatalog catalog, SourceName name, AtomicInteger arriving) {
        Loaded before = kept.of(name);
        MetadataLoad.Version last = marks.getIfPresent(name) instanceof Marked marked ? marked.version : null;
        Optional<Loaded> changed =
                load(catalog, name, before == null ? last : before.version(), before != null, arriving);
        changed.ifPresent(loaded -> kept.keep(name, loaded));
        return changed.orElseGet(() -> Objects.requireNonNull(before));
    }

    /** @param arriving counts this load while it reads a large answer, or waits for the memory for one */
    private Optional<Loaded> loadOnce(
            SourceCatalog catalog,
            SourceName name,
            MetadataLoad.@Nullable Version known,
            boolean skipsKnown,
            AtomicInteger arriving) {
        loads.increment();
        AtomicBoolean large = new AtomicBoolean();
        try (ReadRoom room = ReadRoom.patientIn(scheduler, HeapAccount.SOURCE_LOADS)) {
            MetadataLoad load =
                    new MetadataLoad(known, skipsKnown, new HeapLimit("the metadata of " + name).on(bytes -> {
                                if (!large.getAndSet(true)) {
                                    arriving.incrementAndGet();
                                }
                                room.take(bytes);
                            }));
            return catalog.load(name, load)
                    .map(metadata -> new Loaded(requireKnownVersion(name, metadata), load.version()));
        } finally {
            if (large.get()) {
                arriving.decrementAndGet();
            }
        }
    }

    /** Empty if it skips the known version, and the source still has that. */
    private Optional<Loaded> load(
            SourceCatalog catalog,
            SourceName name,
            MetadataLoad.@Nullable Version known,
            boolean skipsKnown,
            AtomicInteger arriving) {
        if (configReadNanos.putIfAbsent(name.catalog(), scheduler.nanoTime()) != null
                && isDue(configReadNanos, name.catalog(), GAP_OF_CONFIG_READS)) {
            scheduler.start(catalog::rereadConfig);
        }
        CompletableFuture<Optional<Loaded>> loading = scheduler.fork(() -> {
            try {
                return loadOnce(catalog, name, known, skipsKnown, arriving);
            } catch (ConditionalClient.Throttled | NoSuchTableException | NoRoomException noUseAtOnce) {
                throw noUseAtOnce;
            } catch (RuntimeException first) {
                // The connection may have been idle too long, or the source's cleanup has just taken the metadata file.
                return loadOnce(catalog, name, known, skipsKnown, arriving);
            }
        });
        try {
            while (!scheduler.awaitDone(loading, LONGEST_LOOK)) {
                if (arriving.get() == 0) {
                    throw new IllegalStateException("no answer in " + LONGEST_LOOK.toSeconds() + " s");
                }
            }
            return scheduler.await(loading);
        } catch (NoSuchIcebergTableException e) {
            throw ErrorCode.INVALID.error("Cannot follow " + name + ": it is not an Iceberg table", e);
        } catch (NoSuchTableException | NoSuchNamespaceException e) {
            kept.forget(name);
            marks.invalidate(name);
            throw ErrorCode.NOT_FOUND.error("Catalog '" + name.catalog() + "' has no table " + name.table(), e);
        } catch (RuntimeException e) {
            List<Throwable> causes = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .toList();
            for (Throwable cause : causes) {
                if (cause instanceof TidemarkException own) {
                    throw catalog.secrets().hiddenIn(own);
                }
            }
            if (!loading.isDone()) {
                scheduler.start(catalog::close);
            } else if (!(e instanceof ConditionalClient.Throttled) && (!isAnswer(e) || mayReconnect(name.catalog()))) {
                scheduler.start(catalog::reconnect);
            }
            String why = causes.stream()
                    .map(Throwable::getMessage)
                    .filter(Objects::nonNull)
                    .distinct()
                    .collect(Collectors.joining(": "));
            throw ErrorCode.UNAVAILABLE.error("Cannot load " + name.table() + " from catalog '" + name.catalog() + "': "
                    + catalog.secrets().hiddenIn(why));
        }
    }
}
