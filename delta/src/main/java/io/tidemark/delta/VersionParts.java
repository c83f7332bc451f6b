package io.tidemark.delta;

import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.checkpoints.SidecarFile;
import io.delta.kernel.internal.snapshot.LogSegment;
import io.delta.kernel.types.StructType;
import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
    private static final List<Column> ADDS = columnOf(
            "add",
            new StructType(Stream.of("path", "partitionValues", "size", "deletionVector")
                    .map(AddFile.SCHEMA_WITHOUT_STATS::get)
                    .toList()));
    private static final List<Column> SIDECARS = columnOf("sidecar", SidecarFile.READ_SCHEMA);

    /** @param file null for the commits after the checkpoint */
    private record Whence(Commit.Mark listed, @Nullable String file, String etag) {}

    /** @param touched the keys of all the actions after a checkpoint */
    private record Later(Set<String> touched, List<FileAction> live) {}

    private record LaterKey(Commit.Mark origin, String place, long checkpoint) implements CacheKey {}

    List<SourcePart> of(Commit.Mark listed) {
        LogSegment segment = new Kernel(table).segment(Optional.of(listed.version()));
        long checkpoint = segment.getCheckpointVersionOpt().orElse(-1L);
        List<String> files = new ArrayList<>();
        segment.getCheckpoints().forEach(file -> files.add(KernelFiles.locate(table, file.getPath())));
        List<CheckpointFile> opened = new ArrayList<>(table.readAll(files, this::open));
        if (opened.size() == 1) {
            List<FileAction> sidecars = opened.getFirst()
                    .lines(SIDECARS, 0, opened.getFirst().rows())
                    .flatMap(line -> Stream.ofNullable(line.sidecar()))
                    .toList();
            opened.addAll(table.readAll(
                    sidecars, sidecar -> open(table.sidecar(sidecar.path().toString()))));
        }
        List<SourcePart> parts = new ArrayList<>(ranges(
                new Whence(listed, null, ""),
                checkpoint,
                later(listed, checkpoint).live.size()));
        opened.forEach(file ->
                parts.addAll(ranges(new Whence(listed, file.location(), file.etag()), checkpoint, file.rows())));
        return parts;
    }

    Stream<FileAction> read(SourcePart part) {
        Whence whence = DeltaJson.read(part.path(), Whence.class);
        Later later = later(whence.listed, part.sequence());
        int end = part.specId() + part.files();
        if (whence.file == null) {
            return later.live.subList(part.specId(), end).stream();
        }
        CheckpointFile file = open(whence.file);
        if (!file.etag().equals(whence.etag)) {
            throw ErrorCode.UNAVAILABLE.error("The checkpoint " + whence.file + " was written again while it was read");
        }
        return file.lines(ADDS, part.specId(), end)
                .flatMap(line -> Stream.ofNullable(line.add()))
                .filter(add -> !later.touched.contains(add.key()));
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
                        null,
                        first,
                        whence.listed.version(),
                        0))
                .toList();
    }

    private Later later(Commit.Mark listed, long checkpoint) {
        return table.cache()
                .get(
                        new LaterKey(listed, table.place(), checkpoint),
                        () -> replay(listed, checkpoint),
                        found -> (long) BYTES_PER_ACTION * found.touched.size());
    }

    private Later replay(Commit.Mark listed, long checkpoint) {
        List<FileAction.Line> lines = new ArrayList<>();
        table.readAll(
                        LongStream.range(checkpoint + 1, listed.version())
                                .boxed()
                                .toList(),
                        version -> linesOf(table.commit(version)))
                .forEach(lines::addAll);
        forEachLine(listed, checkpoint < listed.version() ? lines::add : _ -> {});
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

    private List<FileAction.Line> linesOf(String location) {
        List<FileAction.Line> lines = new ArrayList<>();
        DeltaJson.forEachLine(new ByteArrayInputStream(table.store().get(location)), FileAction.Line.class, lines::add);
        return lines;
    }

    private interface Rows {
        Stream<FileAction.Line> between(List<Column> action, int first, int end);
    }

    /** @param etag empty for JSON, whose names are never used twice */
    private record CheckpointFile(String location, String etag, int rows, Rows reader) {
        Stream<FileAction.Line> lines(List<Column> action, int first, int end) {
            return reader.between(action, first, end);
        }
    }

    private CheckpointFile open(String location) {
        if (location.endsWith(".json")) {
            List<FileAction.Line> lines = linesOf(location);
            return new CheckpointFile(
                    location, "", lines.size(), (_, first, end) -> lines.subList(first, end).stream());
        }
        Set<String> actions = new HashSet<>();
        ParquetSource source = table.parquet().inspectUnchecked(location, fields -> {
            fields.forEach(field -> actions.add(field.name()));
            return Binding.BY_NAME;
        });
        return new CheckpointFile(location, String.valueOf(source.etag()), source.rows(), (action, first, end) -> {
            String name = action.getFirst().name();
            return !actions.contains(name)
                    ? Stream.empty()
                    : table
                            .parquet()
                            .fetch(source, action, IntStream.range(first, end).toArray())
                            .stream()
                            .filter(row -> row[0] != null)
                            .map(row -> DeltaJson.MAPPER.convertValue(Map.of(name, row[0]), FileAction.Line.class));
        });
    }

    private static List<Column> columnOf(String action, StructType fields) {
        return DeltaSchema.parse(new StructType().add(action, fields).toJson(), false)
                .schema()
                .columns();
    }
}
