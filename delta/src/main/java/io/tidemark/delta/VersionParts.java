package io.tidemark.delta;

import io.delta.kernel.internal.snapshot.LogSegment;
import io.delta.kernel.utils.FileStatus;
import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.source.SourcePart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a version's files in parts: ranges of a checkpoint's rows, and ranges of what the later commits leave. Kernel's replay would read
 * them all on one thread, one file after another.
 *
 * <p>In a part, {@code sequence} is the checkpoint's version, {@code snapshotId} the listed one, and {@code specId} its first row.
 */
record VersionParts(TableFolder table) {
    private static final int ROWS_PER_PART = 10_000;
    private static final int BYTES_PER_ACTION = 500;

    /** @param file null for the commits after the checkpoint */
    private record Whence(
            Commit.Mark listed,
            long largestCommitBytes,
            @Nullable CheckpointFile file) {}

    /** @param touched the keys of all the actions after a checkpoint */
    private record Later(Set<String> touched, List<FileAction> live) {}

    private record LaterKey(Commit.Mark origin, String place, long checkpoint) implements CacheKey {}

    List<SourcePart> of(Commit.Mark listed) {
        Kernel kernel = new Kernel(table);
        LogSegment segment = kernel.segment(Optional.of(listed.version()));
        long checkpoint = segment.getCheckpointVersionOpt().orElse(-1L);
        long largest = segment.getDeltas().stream()
                .mapToLong(FileStatus::getSize)
                .max()
                .orElse(0);
        Whence commits = new Whence(listed, largest, null);
        CompletableFuture<Later> later = table.scheduler().fork(() -> later(commits, checkpoint));
        List<String> sidecars = Collections.synchronizedList(new ArrayList<>());
        List<CheckpointFile> files = new ArrayList<>(table.readAll(
                segment.getCheckpoints(), file -> CheckpointFile.open(table, kernel.describe(file), sidecars::add)));
        files.addAll(table.readAll(
                sidecars, sidecar -> CheckpointFile.open(table, kernel.log().describe(sidecar), _ -> {})));
        List<SourcePart> parts = new ArrayList<>();
        files.forEach(file -> parts.addAll(ranges(new Whence(listed, largest, file), checkpoint, file.rows())));
        parts.addAll(
                ranges(commits, checkpoint, table.scheduler().await(later).live.size()));
        return parts;
    }

    Stream<FileAction> read(SourcePart part) {
        Whence whence = DeltaJson.read(part.path(), Whence.class);
        int end = part.specId() + part.files();
        if (whence.file == null) {
            return later(whence, part.sequence()).live.subList(part.specId(), end).stream();
        }
        CompletableFuture<Later> later = table.scheduler().fork(() -> later(whence, part.sequence()));
        Stream<FileAction> adds = whence.file.adds(table, part.specId(), end);
        Set<String> touched = table.scheduler().await(later).touched;
        return adds.filter(add -> !touched.contains(add.key()));
    }

    /** Throws if the log has another commit of that version by now. */
    void forEachLine(Commit.Mark commit, Consumer<FileAction.Line> each) {
        if (!Commit.Mark.ofReading(commit.version(), commit.size(), table, FileAction.Line.class, each)
                .equals(commit)) {
            throw new DamagedObjectException(table.commit(commit.version()), "it has been replaced");
        }
    }

    private static List<SourcePart> ranges(Whence whence, long checkpoint, int rows) {
        String path = DeltaJson.text(whence);
        return IntStream.iterate(0, first -> first < rows, first -> first + ROWS_PER_PART)
                .mapToObj(first -> new SourcePart(
                        path,
                        checkpoint,
                        false,
                        Math.min(ROWS_PER_PART, rows - first),
                        first,
                        whence.listed.version(),
                        0))
                .toList();
    }

    private Later later(Whence whence, long checkpoint) {
        return table.cache()
                .get(
                        new LaterKey(whence.listed, table.place(), checkpoint),
                        () -> replay(whence.listed, checkpoint, whence.largestCommitBytes),
                        found -> (long) BYTES_PER_ACTION * found.touched.size());
    }

    private Later replay(Commit.Mark listed, long checkpoint, long largestCommitBytes) {
        List<FileAction.Line> lines = new ArrayList<>();
        table.readAll(
                        LongStream.rangeClosed(Math.min(checkpoint + 1, listed.version()), listed.version())
                                .boxed()
                                .toList(),
                        largestCommitBytes,
                        version -> {
                            if (version < listed.version()) {
                                return FileAction.linesOf(table, table.commit(version));
                            }
                            List<FileAction.Line> last = new ArrayList<>();
                            forEachLine(listed, checkpoint < version ? last::add : _ -> {});
                            return last;
                        })
                .forEach(lines::addAll);
        Set<String> touched = new HashSet<>();
        Map<String, FileAction> live = new LinkedHashMap<>();
        for (FileAction.Line line : lines) {
            if (line.add() instanceof FileAction add) {
                live.put(add.key(), add);
            } else if (line.remove() instanceof FileAction remove) {
                touched.add(remove.key());
                live.remove(remove.key());
            }
        }
        touched.addAll(live.keySet());
        return new Later(touched, List.copyOf(live.values()));
    }
}
