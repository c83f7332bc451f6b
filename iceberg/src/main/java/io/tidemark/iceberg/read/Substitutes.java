package io.tidemark.iceberg.read;

import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the files in whose place a client gets {@link FileCopies}, which every reader reads rightly. The client waits for
 * them, so they are few. Beyond that it is refused what it would misread through us, and keeps the faults that it has on any
 * table.
 */
record Substitutes(Storage context, TableState state) {
    /** A client waits for no more footers than these. */
    static final int MOST_JUDGED_FILES = Audience.AFFORDABLE_FILES / 4;

    private static final int MOST_FILES = 256;
    private static final long MOST_BYTES = 64 << 20;

    /** For manifests, which must be right for any query. */
    List<DataFile> forManifestsOf(Audience audience) {
        Dialect dialect = audience.dialect();
        // Other Java clients scan by a plan, or are engines with a reader of their own.
        boolean javaScans = dialect.mayBeJava() && audience.manifests() == Audience.Manifests.ALWAYS;
        return Stream.<List<DataFile>>of(
                        dialect.mayBePython() || dialect == Dialect.PLAIN_PYICEBERG
                                ? withValuesInPaths(dialect)
                                : List.of(),
                        javaScans ? misreadByJava() : List.of(),
                        dialect == Dialect.PLAIN ? List.of() : withFalseBounds(),
                        dialect == Dialect.PLAIN
                                ? List.of()
                                : withMistypedNulls(state.files().with(FileTrait.WITH_QUIRK)))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Whether a Java client that reads manifests would miss or swap values of a file that has no substitute. */
    boolean leaveJavaMisled() {
        Set<DataFile> copied = Set.copyOf(misreadByJava());
        List<ParquetSource> others = state.filesAt(state.instant())
                .filter(file -> !copied.contains(file))
                .map(DataFile::source)
                .filter(OddValues::isForeign)
                .toList();
        OddValues odd = new OddValues(context);
        // One writer's files are alike, so the first ones speak for a table of more footers than a load can read.
        return others.stream().anyMatch(file -> file.binding().displaced())
                || (OddValues.canBeIn(state.schema())
                        && odd.anyPasses(
                                others.stream().limit(MOST_JUDGED_FILES).toList(),
                                odd.misleadingAmong(others, state.schema())));
    }

    /** None of the files, if they are too many. */
    static List<DataFile> ifAffordable(Stream<DataFile> files) {
        List<DataFile> first = files.limit(MOST_FILES + 1).toList();
        return first.size() <= MOST_FILES && bytesOf(first) <= MOST_BYTES ? first : List.of();
    }

    /** Data frames give a column with no value any type, so one such day must not close a table to its readers. */
    static List<DataFile> withMistypedNulls(Stream<DataFile> files) {
        return ifAffordable(files.filter(file -> file.source().binding().misleadsByNulls()));
    }

    static long bytesOf(List<DataFile> files) {
        return files.stream().mapToLong(file -> file.source().size()).sum();
    }

    /** Any such value is lost to a filter that does not select it. If those files are too many, the ones that no query reads rightly. */
    private List<DataFile> withValuesInPaths(Dialect dialect) {
        if (PathColumns.of(state.header().properties()).isEmpty()) {
            return List.of();
        }
        List<DataFile> all = ifAffordable(state.files().with(FileTrait.WITH_PATH_VALUES));
        Map<Map<Integer, String>, Boolean> lost = new HashMap<>();
        return !all.isEmpty()
                ? all
                : ifAffordable(state.files()
                        .with(FileTrait.WITH_PATH_VALUES)
                        .filter(file -> lost.computeIfAbsent(
                                file.source().binding().constants(), values -> takesAnyForNull(dialect, values))));
    }

    private boolean takesAnyForNull(Dialect dialect, Map<Integer, String> values) {
        return values.entrySet().stream()
                .map(value -> Values.parse(state.schema().column(value.getKey()).type(), value.getValue()))
                .map(IcebergSchemas::toInternal)
                .anyMatch(dialect::takesForNull);
    }

    /** Appended files are judged apart, so that a growing table does not lose the copies of its imports. */
    private List<DataFile> misreadByJava() {
        boolean odd = OddValues.canBeIn(state.schema());
        return Stream.of(true, false)
                .map(imported -> state.files()
                        .all()
                        .filter(file -> OddValues.isForeign(file.source())
                                && file.source().outsideStore() == imported
                                && (odd || file.source().binding().displaced()))
                        .limit(MOST_JUDGED_FILES)
                        .toList())
                .flatMap(suspects -> ifAffordable(misreadByJavaAmong(suspects)).stream())
                .toList();
    }

    private Stream<DataFile> misreadByJavaAmong(List<DataFile> suspects) {
        Set<ParquetSource> misleading = Set.copyOf(new OddValues(context)
                .misleading(suspects.stream().map(DataFile::source).toList(), state.schema()));
        return suspects.stream()
                .filter(file -> file.source().binding().displaced() || misleading.contains(file.source()));
    }

    private List<DataFile> withFalseBounds() {
        return ifAffordable(state.files()
                .with(FileTrait.WITH_QUIRK)
                .filter(file ->
                        HiddenNaN.isOfFalseBounds(file.source().binding().quirk())));
    }
}
