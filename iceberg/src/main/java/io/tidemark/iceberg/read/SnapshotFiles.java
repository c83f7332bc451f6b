package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.plan.FileCopies;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.MisreadFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The data files of one snapshot in Iceberg's terms, each with a delete file if it has dead rows. */
final class SnapshotFiles {
    /** Bounds the dead positions that are held at once, and the size of a manifest or a page of a plan. */
    static final int BATCH_FILES = 512;

    private static final int PARALLEL_WRITES = 16;

    // A client with no cache reads a shared delete file again for each data file, so it stays small.
    private static final double SHARING_FILES = 64;
    private static final double SHARED_POSITIONS = 8192;

    private static final long CACHED_BYTES_PER_FILE = 32;

    /** Decides a block's manifests. A count of dead rows would not do, since a repair can bring rows back. */
    private record BlockKey(
            TablePaths origin, String folder, List<Long> fileIds, String deadRows, boolean justAdded, String guards)
            implements CacheKey {}

    record Described(
            DataFile source,
            org.apache.iceberg.DataFile data,
            @Nullable DeleteFile deletes) {}

    private final Storage context;
    private final CatalogTable table;
    private final Snapshot snapshot;
    private final MetadataFolder folder;
    private final Dialect dialect;
    private final Set<Long> copied;

    /** For plans, which look at each of their delete files once a minute. */
    SnapshotFiles(Storage context, CatalogTable table, Snapshot snapshot, Dialect dialect, Set<Long> copied) {
        this(
                context,
                table,
                snapshot,
                folderOf(context, table, snapshot.timeMillis())
                        .checkingDeletes(TimeUnit.NANOSECONDS.toMinutes(
                                context.scheduler().nanoTime())),
                dialect,
                copied);
    }

    /** @param copied the ids of the files in whose place the client gets a copy of their live rows */
    SnapshotFiles(
            Storage context,
            CatalogTable table,
            Snapshot snapshot,
            MetadataFolder folder,
            Dialect dialect,
            Set<Long> copied) {
        this.context = context;
        this.table = table;
        this.snapshot = snapshot;
        this.folder = folder;
        this.dialect = dialect;
        this.copied = copied;
    }

    static MetadataFolder folderOf(Storage context, CatalogTable table, long snapshotMillis) {
        return new MetadataFolder(
                context.store(), context.cache(), table.state().paths().iceberg(snapshotMillis), table.iceberg());
    }

    /**
     * For a plan. For Java, files with few dead rows share a delete file, since a write for each would take longer than
     * the rest. Polars, which plans through PyIceberg, fails on such a file.
     */
    List<Described> describe(List<DataFile> files) {
        new HandedFiles(context).requireUnchanged(files);
        mixedTimes().ifPresent(why -> {
            throw ErrorCode.INVALID.error(why);
        });
        misread(files.stream()).forEach(SnapshotFiles::refuse);
        Map<Long, RoaringBitmap> dead = new HashMap<>(deadPositions(files));
        dead.values().removeIf(RoaringBitmap::isEmpty);
        if (dialect != Dialect.JAVA || !copied.isEmpty()) {
            return context.scheduler()
                    .map(
                            files,
                            PARALLEL_WRITES,
                            file -> isCopied(file)
                                    ? describeCopy(file, deadOf(file, dead), true)
                                    : describe(file, deadOf(file, dead)));
        }
        Map<Long, Described> withDeletes = new HashMap<>();
        context.scheduler()
                .map(sharing(files, dead), PARALLEL_WRITES, group -> describeTogether(group, dead))
                .forEach(group -> group.forEach(file -> withDeletes.put(file.source.id(), file)));
        return files.stream()
                .map(file -> withDeletes.get(file.id()) instanceof Described known
                        ? known
                        : describe(file, new RoaringBitmap()))
                .toList();
    }

    /** For all the files of a plan, before its first page. Returns those that the filter needs copies of, and throws if it cannot have them. */
    List<DataFile> misleading(List<DataFile> files, JsonNode filter, Set<Long> falselyBounded) {
        if (filter.findValue("term") == null) {
            return List.of();
        }
        Map<ParquetSource, String> quirks = quirksOf(files.stream());
        quirks.entrySet()
                .removeIf(file -> !HiddenNaN.misleadsOnlyFilters(file.getKey(), file.getValue())
                        || !HiddenNaN.misleads(filter, file.getValue()));
        files.stream()
                .filter(file -> falselyBounded.contains(file.id()))
                .forEach(file -> quirks.putIfAbsent(file.source(), HiddenNaN.FALSE_IN_THE_FILTER));
        List<DataFile> toCopy = Substitutes.ifAffordable(
                files.stream().filter(file -> HiddenNaN.isOfFalseBounds(quirks.get(file.source()))));
        toCopy.forEach(file -> quirks.remove(file.source()));
        quirks.forEach(SnapshotFiles::refuse);
        return toCopy;
    }

    private static void refuse(ParquetSource source, String quirk) {
        throw ErrorCode.INVALID.error("Cannot hand " + source.location()
                + " to an Iceberg reader, which would misread it: " + quirk
                + ". Rewrite such files with `tidemark compact --purge`, and read a snapshot after that.");
    }

    private static List<List<DataFile>> sharing(List<DataFile> files, Map<Long, RoaringBitmap> dead) {
        return files.stream()
                .filter(file -> dead.containsKey(file.id()))
                .collect(Collectors.groupingBy(file -> file.source().binding().constants()))
                .values()
                .stream()
                .flatMap(partition -> Groups.packed(
                        partition,
                        file -> Math.max(1 / SHARING_FILES, deadOf(file, dead).getCardinality() / SHARED_POSITIONS))
                        .stream())
                .toList();
    }

    private List<Described> describeTogether(List<DataFile> group, Map<Long, RoaringBitmap> dead) {
        if (group.size() == 1) {
            return List.of(describe(group.getFirst(), deadOf(group.getFirst(), dead)));
        }
        List<Described> bare =
                group.stream().map(file -> describe(file, new RoaringBitmap())).toList();
        DeleteFile deletes = folder.sharedDeletes(
                bare.getFirst().data,
                bare.stream()
                        .collect(Collectors.toMap(file -> file.data.location(), file -> deadOf(file.source, dead))));
        return bare.stream()
                .map(file -> new Described(file.source, file.data, deletes))
                .toList();
    }

    private static RoaringBitmap deadOf(DataFile file, Map<Long, RoaringBitmap> dead) {
        return dead.getOrDefault(file.id(), new RoaringBitmap());
    }

    private Map<ParquetSource, String> misread(Stream<DataFile> files) {
        Map<ParquetSource, String> quirks = quirksOf(
                files.filter(file -> !(isCopied(file) && file.source().binding().isMistyped())));
        quirks.entrySet().removeIf(file -> HiddenNaN.misleadsOnlyFilters(file.getKey(), file.getValue()));
        // The readers that this misleads have copies.
        quirks.values().removeIf(Binding.CUT_TIMES::equals);
        return quirks;
    }

    private Map<ParquetSource, String> quirksOf(Stream<DataFile> files) {
        return new MisreadFiles(context.parquet(), context.scheduler(), context.cache())
                .among(files.map(DataFile::source), table.state().schema());
    }

    private Map<Long, RoaringBitmap> deadPositions(List<DataFile> files) {
        long at = table.lastInstantOf(snapshot);
        // Each question costs the reader a look at the log, so files that nothing can have touched are left out.
        List<DataFile> touched = files.stream()
                .filter(file -> table.state().tail().mayHaveDeletes(file, at))
                .toList();
        return touched.isEmpty() ? Map.of() : table.reader().deadPositions(touched, at);
    }

    private List<Described> describe(List<DataFile> files, Map<Long, RoaringBitmap> dead) {
        return context.scheduler().map(files, PARALLEL_WRITES, file -> describe(file, deadOf(file, dead)));
    }

    /** Whether Iceberg readers would misread a file as it is. Throws if the export cannot put that right. */
    boolean needsCopiesForExport(boolean copies) {
        mixedTimes().ifPresent(why -> {
            throw ErrorCode.INVALID.error(why);
        });
        Map<ParquetSource, String> misread = misread(table.state().filesAt(snapshot.instant()));
        if (!copies) {
            misread.forEach((source, quirk) -> {
                throw ErrorCode.INVALID.error("Cannot export " + source.location() + " as it is, since Iceberg readers"
                        + " would misread it: " + quirk + ". Export without --in-place, with release 0.4.0 or later.");
            });
        }
        return !misread.isEmpty();
    }

    /** For {@link ExportInventory}. */
    ObjectNode inventory(boolean withBindings) {
        ObjectNode inventory = Json.object();
        table.state()
                .filesAt(snapshot.instant())
                .gather(Gatherers.windowFixed(BATCH_FILES))
                .forEach(batch -> {
                    Map<Long, RoaringBitmap> dead = deadPositions(batch);
                    batch.forEach(file -> inventory.set(
                            IcebergPaths.of(context.store(), file.source().location()),
                            ExportInventory.entry(
                                    file.source(), deadOf(file, dead).getLongCardinality(), withBindings)));
                });
        return inventory;
    }

    /** The files with the bindings that an import would give them today, for the guards that go by those. */
    Stream<DataFile> asInspectedToday(List<DataFile> files) {
        Map<ParquetSource, Binding> renewed = new MisreadFiles(context.parquet(), context.scheduler(), context.cache())
                .renewedBindings(
                        files.stream().map(DataFile::source), table.state().schema());
        return files.stream()
                .map(file -> renewed.get(file.source()) instanceof Binding binding
                        ? file.withSource(file.source().withBinding(binding))
                        : file);
    }

    boolean anyMisread(List<DataFile> files) {
        return !misread(files.stream()).isEmpty() || mixedTimes().isPresent();
    }

    /** Rewritten files have no quirk, but may still hold times of several units. */
    private Optional<String> mixedTimes() {
        return table.reader()
                .timeUnits()
                .mixture(table.state(), snapshot.instant(), table.state().schema().columns().stream());
    }

    /** @param withDeletes whether to list their dead rows too */
    List<Manifest.Stored> manifestsOf(List<DataFile> files, boolean withDeletes) {
        // Blocks of ids stay the same from one snapshot to the next, and so do most of their manifests.
        Map<Long, List<DataFile>> blocks = files.stream()
                .collect(Collectors.groupingBy(file -> file.id() / BATCH_FILES, TreeMap::new, Collectors.toList()));
        return blocks.values().stream()
                .map(block -> withDeletes
                        ? manifestsOfBlock(block)
                        : writeManifests(
                                block,
                                deadPositions(
                                        block.stream().filter(this::isCopied).toList())))
                .flatMap(List::stream)
                .toList();
    }

    private List<Manifest.Stored> manifestsOfBlock(List<DataFile> block) {
        Map<Long, RoaringBitmap> dead = deadPositions(block);
        BlockKey key = new BlockKey(
                table.state().paths(),
                folder.placement(),
                block.stream().map(DataFile::id).toList(),
                MetadataFolder.digest(
                        block.stream().map(file -> deadOf(file, dead)).toList()),
                block.getLast().addedAt() == snapshot.instant(),
                guardsName(id -> id / BATCH_FILES == block.getFirst().id() / BATCH_FILES));
        long bytes = CACHED_BYTES_PER_FILE * block.size();
        if (folder.isMending()) {
            context.cache().put(key, writeManifests(block, dead), bytes);
        }
        return context.cache().get(key, () -> writeManifests(block, dead), _ -> bytes);
    }

    private List<Manifest.Stored> writeManifests(List<DataFile> block, Map<Long, RoaringBitmap> dead) {
        List<Manifest.Entry> added = new ArrayList<>();
        List<Manifest.Entry> existing = new ArrayList<>();
        PythonGuards guards = dialect.mayReadWithArrow()
                ? new PythonGuards(context, dialect, table.iceberg(), folder, quirksOf(block.stream()))
                : null;
        List<Described> described = describe(block, dead);
        List<Optional<DeleteFile>> guarding = List.of();
        if (guards != null) {
            described = context.scheduler().map(described, PARALLEL_WRITES, this::avoidable);
            guarding = context.scheduler()
                    .map(
                            described,
                            PARALLEL_WRITES,
                            file -> isCopied(file.source) ? Optional.empty() : guards.of(file));
        }
        for (int i = 0; i < described.size(); i++) {
            Described file = described.get(i);
            long addedAt = file.source.addedAt();
            (addedAt == snapshot.instant() ? added : existing).add(new Manifest.Entry(file.data, addedAt));
            if (file.deletes != null) {
                existing.add(new Manifest.Entry(file.deletes, addedAt));
            }
            if (guards != null) {
                guarding.get(i).ifPresent(guard -> existing.add(new Manifest.Entry(guard, addedAt)));
            }
        }
        return Stream.concat(
                        Manifest.of(added, table.iceberg(), snapshot.id(), true).stream(),
                        Manifest.of(
                                existing, table.iceberg(), idAt(block.getFirst().addedAt()), false)
                                .stream())
                .map(folder::manifest)
                .toList();
    }

    /** PyIceberg fails on a file whose path it would misread, so a filter must be able to keep it from that file. */
    private Described avoidable(Described file) {
        return !isCopied(file.source) && PythonGuards.losesValue(dialect, file)
                ? new Described(
                        file.source,
                        new FooterBounds(context, table.iceberg()).addTo(file.data, file.source.source()),
                        file.deletes)
                : file;
    }

    /** An instant that has expired stands for itself, and is no snapshot's id. */
    private long idAt(long instant) {
        return table.state().snapshots().get(instant) instanceof Snapshot stored
                ? SnapshotIds.served(table.state(), stored).id()
                : instant;
    }

    /** Tells apart the manifests that differ in their guards, or in their copies of the files with these ids. */
    String guardsName(LongPredicate ids) {
        List<Long> copies = copied.stream().filter(ids::test).sorted().toList();
        return (dialect.takesForNull(0) ? "python-" : dialect.mayBePython() ? "arrow-" : "")
                + (dialect.mayScanByManifestsInPython() ? "scanning-" : "")
                + (copies.isEmpty()
                        ? ""
                        : "copies-" + MetadataFolder.digest(copies.toString().getBytes(StandardCharsets.UTF_8)) + "-");
    }

    /** The files that the snapshot added, if it deleted or replaced rows of them itself. */
    List<DataFile> addedWithDeadRows() {
        List<DataFile> added = List.copyOf(table.state().files().addedAt(snapshot.instant()));
        Map<Long, RoaringBitmap> dead = deadPositions(added);
        return added.stream().filter(file -> !deadOf(file, dead).isEmpty()).toList();
    }

    private boolean isCopied(DataFile file) {
        return copied.contains(file.id());
    }

    /**
     * In a manifest it keeps the file's partition, and so its place among the snapshot's files, by which a stream counts. Java would
     * compare a partition of a UUID or a floating-point number wrongly, and cannot parse some.
     */
    private Described describeCopy(DataFile file, RoaringBitmap dead, boolean forPlan) {
        FileCopies.Copy copy = new FileCopies(context, table.reader().source(), table.state()).of(file, dead);
        Map<Integer, String> constants = file.source().binding().constants();
        boolean bare = forPlan
                || constants.keySet().stream()
                        .anyMatch(id -> SourceFilter.isMisjudged(
                                table.iceberg().icebergSchema().findType(id)));
        String path = IcebergPaths.of(context.store(), copy.location());
        return new Described(
                file, table.iceberg().dataFile(path, copy.size(), copy.rows(), bare ? Map.of() : constants), null);
    }

    private Described describe(DataFile file, RoaringBitmap dead) {
        if (isCopied(file)) {
            return describeCopy(file, dead, false);
        }
        ParquetSource source = file.source();
        org.apache.iceberg.DataFile data = table.iceberg()
                .dataFile(
                        IcebergPaths.of(context.store(), source.location()),
                        source.size(),
                        source.rows(),
                        source.binding().constants());
        return new Described(file, data, dead.isEmpty() ? null : folder.deletes(data, file.id(), dead));
    }
}
