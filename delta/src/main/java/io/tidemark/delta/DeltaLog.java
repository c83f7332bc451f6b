package io.tidemark.delta;

import io.delta.kernel.internal.checkpoints.CheckpointInstance;
import io.delta.kernel.internal.checkpoints.Checkpointer;
import io.delta.kernel.internal.snapshot.LogSegment;
import io.delta.kernel.internal.util.FileNames;
import io.delta.kernel.internal.util.VectorUtils;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One server's view of a table's log. After the first look, it reads only the commits that are new. */
final class DeltaLog {
    /** After more than this, a checkpoint is the shorter way to the latest version. */
    private static final int MOST_NEW_COMMITS = 1_000;

    private static final int PROBES_AT_ONCE = 32;
    private static final int FIRST_PAGE = 32;
    private static final int MOST_TRIES = 5;

    /** @param commits the last few, with no gap */
    record Latest(List<Commit> commits, Protocol protocol, Commit.Metadata metadata, DeltaSchema columns) {
        Latest with(List<Commit> others) {
            return new Latest(List.copyOf(others), protocol, metadata, columns);
        }
    }

    private final TableFolder table;
    private final AtomicReference<@Nullable Latest> known = new AtomicReference<>();

    DeltaLog(TableFolder table) {
        this.table = table;
    }

    TableFolder table() {
        return table;
    }

    SourceHead look() {
        Latest latest = besideCleanup(() -> known.get() instanceof Latest last ? advance(last) : load());
        Optional<String> objection = latest.protocol.objection().or(() -> objectionTo(latest));
        known.set(objection.isPresent() ? latest.with(List.of(latest.commits.getLast())) : latest);
        if (objection.isPresent()) {
            throw ErrorCode.INVALID.error("Cannot follow the Delta table at " + table.place() + ": " + objection.get());
        }
        return new DeltaHead(this, latest, List.of(latest.commits.getLast()), NameHistory.NONE);
    }

    /** The commits from one version to the latest, less the first ones if those have been cleaned away. */
    List<Commit> since(long version, Latest latest) {
        Commit last = latest.commits.getLast();
        List<Commit> commits = version >= latest.commits.getFirst().version()
                ? latest.commits.stream()
                        .filter(commit -> commit.version() >= version)
                        .toList()
                : besideCleanup(() -> read(lastUnbroken(version, last.version())));
        if (commits.isEmpty() || !commits.getLast().mark().equals(last.mark())) {
            return List.of(last);
        }
        known.compareAndSet(latest, latest.with(commits));
        return commits;
    }

    /**
     * Of the commits after a hole, those from the first version that a checkpoint makes readable. That one is given all of its
     * version's definition.
     */
    List<Commit> readable(List<Commit> commits, Latest latest) {
        long first = commits.getFirst().version();
        Commit last = commits.getLast();
        for (long from = first - 1; ; ) {
            long checkpoint = firstCheckpointFrom(from);
            long oldest = Math.max(first, checkpoint);
            if (oldest >= last.version()) {
                return List.of(last.defining(latest.protocol, latest.metadata));
            }
            try {
                Latest then = besideCleanup(() -> load(Optional.of(oldest)));
                List<Commit> kept = new ArrayList<>(commits.subList((int) (oldest - first), commits.size()));
                kept.set(0, kept.getFirst().defining(then.protocol, then.metadata));
                return kept;
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.UNAVAILABLE || StoreFault.behind(e).isPresent()) {
                    throw e;
                }
                // That checkpoint is damaged, or has just been cleaned away.
                from = checkpoint + 1;
            }
        }
    }

    /** A writer that died may have left some parts of a checkpoint. */
    private long firstCheckpointFrom(long version) {
        List<CheckpointInstance> parts = new ArrayList<>();
        Iterator<ObjectInfo> files = filesFrom(Math.max(0, version - 1)).iterator();
        while (files.hasNext()) {
            String name = TableFolder.nameOf(files.next().location());
            if (FileNames.isCheckpointFile(name) && FileNames.checkpointVersion(name) >= version) {
                parts.add(new CheckpointInstance(name));
                if (Checkpointer.getLatestCompleteCheckpointFromList(parts, CheckpointInstance.MAX_VALUE)
                        .isPresent()) {
                    return FileNames.checkpointVersion(name);
                }
            }
        }
        return Long.MAX_VALUE;
    }

    /** A writer's cleanup may delete a file between its listing and its read, so only a failure that repeats is the log's. */
    <T> T besideCleanup(Callable<T> work) {
        String lastFailure = "";
        for (int tries = 1; ; tries++) {
            try {
                return table.reading(work);
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.UNAVAILABLE || e.getMessage().equals(lastFailure)) {
                    throw e;
                }
                if (tries == MOST_TRIES) {
                    throw ErrorCode.UNAVAILABLE.error(
                            "The log changes faster than it can be read. " + e.getMessage(), e);
                }
                lastFailure = e.getMessage();
            }
        }
    }

    Optional<Commit> find(long version) {
        return besideCleanup(() -> stat(version).map(file -> Commit.read(table, file)));
    }

    long oldestVersion() {
        return listedFrom(0).mapToLong(Commit::versionOf).findFirst().orElse(Long.MAX_VALUE);
    }

    private static Optional<String> objectionTo(Latest latest) {
        Commit.Metadata metadata = latest.metadata;
        if (!new Commit.Metadata.Format("parquet").equals(metadata.format())) {
            return Optional.of("its files are not Parquet");
        }
        if (!Set.of("none", "name", "id").contains(metadata.mapping())) {
            return Optional.of("the mode '" + metadata.mapping() + "' of column mapping is not supported");
        }
        return latest.columns.schema().columns().isEmpty()
                ? Optional.of("it has no column of a supported type")
                : Optional.empty();
    }

    private Latest load() {
        return load(Optional.empty());
    }

    /** Kernel would read the commits after the checkpoint one by one. */
    private Latest load(Optional<Long> version) {
        Kernel kernel = new Kernel(table);
        LogSegment segment = kernel.segment(version);
        // Its tag is taken first, so that the next look notices a table that takes this one's place meanwhile.
        ObjectInfo last = kernel.log().describe(table.commit(segment.getVersion()));
        Stream<ObjectInfo> earlier = segment.getDeltas().stream()
                .map(file -> new ObjectInfo(file.getPath(), file.getSize(), ""))
                .filter(file -> Commit.versionOf(file) < segment.getVersion());
        CompletableFuture<List<Commit>> commits = table.scheduler()
                .fork(() -> read(Stream.concat(earlier, Stream.of(last)).toList()));
        var found = kernel.definitionInCheckpoint(segment);
        return after(
                found.map(some -> some.protocol)
                        .map(some -> new Protocol(
                                some.getMinReaderVersion(), some.getReaderFeatures(), some.getWriterFeatures()))
                        .orElse(null),
                found.map(some -> some.metadata)
                        .map(some -> new Commit.Metadata(
                                some.getId(),
                                new Commit.Metadata.Format(some.getFormat().getProvider()),
                                some.getSchemaString(),
                                VectorUtils.toJavaList(some.getPartitionColumns()),
                                some.getConfiguration()))
                        .orElse(null),
                table.scheduler().await(commits));
    }

    private static Latest after(@Nullable Protocol first, Commit.@Nullable Metadata described, List<Commit> commits) {
        Protocol protocol = first;
        Commit.Metadata metadata = described;
        for (Commit commit : commits) {
            protocol = commit.protocol() == null ? protocol : commit.protocol();
            metadata = commit.metadata() == null ? metadata : commit.metadata();
        }
        if (protocol == null || metadata == null) {
            throw new IllegalStateException("its log has no protocol or no metadata");
        }
        return new Latest(commits, protocol, metadata, metadata.columns());
    }

    /** That the next commit is absent means nothing unless the last one is still there. */
    private Latest advance(Latest before) {
        Commit last = before.commits.getLast();
        CompletableFuture<Long> checkpoint = table.scheduler().fork(this::hintedCheckpoint);
        boolean folder = Locations.isFileUri(table.place());
        long furthest = last.version() + MOST_NEW_COMMITS;
        List<ObjectInfo> files = folder ? probeAfter(last.version(), furthest) : files(last.version(), furthest);
        List<ObjectInfo> later = files.stream()
                .filter(file -> Commit.versionOf(file) > last.version())
                .toList();
        if (later.size() >= MOST_NEW_COMMITS) {
            return load();
        }
        CompletableFuture<List<Commit>> reading = table.scheduler().fork(() -> read(later));
        boolean goesOn = (folder ? stat(last.version()) : files.stream().findFirst())
                .filter(file ->
                        Commit.versionOf(file) == last.version() && file.etag().equals(last.etag()))
                .isPresent();
        if (!goesOn || table.scheduler().await(checkpoint) > last.version() + later.size()) {
            return load();
        }
        if (later.isEmpty()) {
            return before;
        }
        List<Commit> fresh = table.scheduler().await(reading);
        return after(before.protocol, before.metadata, fresh)
                .with(Stream.concat(before.commits.stream(), fresh.stream()).toList());
    }

    /** A local folder is not listed, so only this shows a log that goes on after a hole. */
    private long hintedCheckpoint() {
        try {
            return Locations.isFileUri(table.place())
                    ? DeltaJson.MAPPER
                            .readTree(table.store().get(table.below(TableFolder.HINT)))
                            .path("version")
                            .asLong()
                    : 0;
        } catch (MissingObjectException | IOException absentOrHalfWritten) {
            return 0;
        }
    }

    private List<Commit> read(List<ObjectInfo> files) {
        return table.readAll(
                files, files.stream().mapToLong(ObjectInfo::size).max().orElse(0), file -> Commit.read(table, file));
    }

    /** The consecutive commits that end with one version, back to another at most. */
    private List<ObjectInfo> lastUnbroken(long first, long last) {
        // A local folder would be listed whole.
        if (Locations.isFileUri(table.place())) {
            List<ObjectInfo> later = probeAfter(first, last);
            if (later.size() == last - first) {
                return Stream.concat(stat(first).stream(), later.stream()).toList();
            }
        }
        List<ObjectInfo> files = listedFrom(first)
                .takeWhile(file -> Commit.versionOf(file) <= last)
                .toList();
        int start = files.size();
        while (start > 0 && Commit.versionOf(files.get(start - 1)) == last - (files.size() - start)) {
            start--;
        }
        return files.subList(start, files.size());
    }

    /** A bucket's commits between two versions, or none if they have a hole. */
    private List<ObjectInfo> files(long first, long last) {
        List<ObjectInfo> files = listedFrom(first)
                .takeWhile(file -> Commit.versionOf(file) <= last)
                .toList();
        return files.isEmpty() || Commit.versionOf(files.getLast()) - Commit.versionOf(files.getFirst()) < files.size()
                ? files
                : List.of();
    }

    /** It asks for two at first, since a look mostly finds one new commit or none. */
    private List<ObjectInfo> probeAfter(long version, long last) {
        List<ObjectInfo> later = new ArrayList<>();
        for (long asked = version; asked < last && asked == version + later.size(); ) {
            long next = asked + 1;
            asked = Math.min(last, asked + (later.isEmpty() ? 2 : PROBES_AT_ONCE));
            table.readAll(LongStream.rangeClosed(next, asked).boxed().toList(), this::stat).stream()
                    .takeWhile(Optional::isPresent)
                    .map(Optional::get)
                    .forEach(later::add);
        }
        return later;
    }

    private Optional<ObjectInfo> stat(long version) {
        return table.store().stat(table.commit(version));
    }

    private Stream<ObjectInfo> listedFrom(long version) {
        return filesFrom(version)
                .filter(file -> TableFolder.nameOf(file.location()).matches("[0-9]{20}\\.json"));
    }

    private Stream<ObjectInfo> filesFrom(long version) {
        return table.logFrom(TableFolder.nameOf(FileNames.deltaFile(TableFolder.LOG, version)), FIRST_PAGE);
    }
}
