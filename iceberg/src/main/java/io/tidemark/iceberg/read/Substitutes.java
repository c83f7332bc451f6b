package io.tidemark.iceberg.read;

import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.MisreadFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the files in whose place a client gets {@link FileCopies}, which every reader reads rightly. The client waits for
 * them, so they are few, unless they are {@link #mistyped} or {@link #withCutTimes}. Beyond that it is refused what it is known to misread.
 */
record Substitutes(Storage context, TableState state) {
    /** A client waits for no more footers than these. */
    static final int MOST_JUDGED_FILES = Audience.AFFORDABLE_FILES / 4;

    private static final int MOST_FILES = 256;
    private static final long MOST_BYTES = 64 << 20;

    private static final String TO_JAVA = "iceberg-java-would-misread-some-files-with-no-plan--"
            + "use-1.11-or-later-and-unset-the-catalog-option-warehouse--or-for-trino-set-it-to-plain.avro";
    private static final String TO_PYTHON = "pyiceberg-would-miss-values-that-are-only-in-paths--"
            + "use-release-0.11-or-later-and-unset-the-catalog-option-warehouse.avro";

    private static final String TO_TRINO =
            "trino-would-round-int96-times-with-nanoseconds--set-the-catalog-option-warehouse-to-manifests.avro";

    /** @param reason the name of a manifest that does not exist */
    record Misleading(List<DataFile> files, String reason) {}

    /**
     * @param copiedWhereAdded copied only in the list of the snapshot that added them, which incremental readers open
     * @param misleading those that have no copy, and that keep a snapshot from being listed
     */
    record ForManifests(List<DataFile> copied, List<DataFile> copiedWhereAdded, List<Misleading> misleading) {}

    /**
     * Manifests must be right for any query.
     *
     * @param withLists the snapshots whose added files the client can find
     */
    ForManifests forManifestsOf(Audience audience, List<Snapshot> withLists) {
        Dialect dialect = audience.dialect();
        // Other Java clients scan by a plan, or are engines with a reader of their own.
        boolean javaScans = dialect.mayBeJava() && audience.manifests() == Audience.Manifests.ALWAYS;
        List<List<DataFile>> misreadByJava = javaScans ? misreadByJava(state.files()::all) : List.of();
        // No reader is right that believes such a file. An export has guards of its own.
        List<DataFile> falselyBounded = audience.equals(Audience.EXPORT) ? List.of() : withFalseBounds();
        Set<DataFile> copied = new LinkedHashSet<>(ifAffordable(falselyBounded.stream()));
        misreadByJava.forEach(group -> copied.addAll(ifAffordable(group.stream())));
        if (dialect.mayReadWithArrow()) {
            copied.addAll(withValuesInPaths(dialect));
        }
        // Any other client gets its copies with a plan, and must not wait for them if it only writes.
        boolean scansByManifests = audience.manifests() == Audience.Manifests.ALWAYS || audience.plansItself();
        if (dialect != Dialect.PLAIN) {
            Stream<DataFile> mistyped = mistyped(state.files().with(FileTrait.WITH_QUIRK));
            copied.addAll(scansByManifests ? mistyped.toList() : ifAffordable(mistyped));
        }
        List<DataFile> cut = !audience.equals(Audience.EXPORT)
                        && (scansByManifests || (dialect.mayBeTrino() && audience.withManifests(state) > 0))
                ? withCutTimes(state.files().all().toList())
                : List.of();
        copied.addAll(scansByManifests ? cut : ifAffordable(cut.stream()));

        List<Misleading> misleading = new ArrayList<>();
        BiConsumer<Stream<DataFile>, String> refuse = (files, reason) -> misleading.add(
                new Misleading(files.filter(file -> !copied.contains(file)).toList(), reason));
        // PyIceberg that scans by plans needs manifests only to write, and has PythonGuards for that.
        if (!dialect.isPython() || audience.plansItself()) {
            refuse.accept(falselyBounded.stream(), ManifestLists.MISREAD);
        }
        refuse.accept(cut.stream(), TO_TRINO);
        if (audience.plansItself() && javaScans) {
            refuse.accept(
                    Stream.concat(
                            misreadByJava.stream().flatMap(List::stream),
                            state.files().all().filter(Substitutes::isTakenByPosition)),
                    TO_JAVA);
        }
        if (audience.plansItself() && (dialect.isPython() || dialect == Dialect.PLAIN_PYICEBERG)) {
            refuse.accept(state.files().with(FileTrait.WITH_PATH_VALUES), TO_PYTHON);
        }
        // No incremental read asks for a plan.
        boolean javaReadsAdded = dialect.mayBeJava() && !javaScans && audience.history() != Audience.History.REFUSED;
        return new ForManifests(
                List.copyOf(copied), javaReadsAdded ? misreadByJavaIn(withLists) : List.of(), misleading);
    }

    private List<DataFile> misreadByJavaIn(List<Snapshot> snapshots) {
        return misreadByJava(() -> snapshots.stream()
                        .filter(snapshot -> Lineage.givesRows(state, snapshot))
                        .flatMap(snapshot -> state.files().addedAt(snapshot.instant()).stream()))
                .stream()
                .flatMap(group -> ifAffordable(group.stream()).stream())
                .toList();
    }

    private static boolean isTakenByPosition(DataFile file) {
        return OddValues.isForeign(file.source()) && file.source().binding().displaced();
    }

    /** Whether a Java client that reads manifests would miss or swap values of a file that has no substitute. */
    boolean leaveJavaMisled() {
        Set<DataFile> copied = misreadByJava(state.files()::all).stream()
                .flatMap(group -> ifAffordable(group.stream()).stream())
                .collect(Collectors.toSet());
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

    /** Data frames type a column by its missing values, and no number of such files may close a table to its readers. */
    static Stream<DataFile> mistyped(Stream<DataFile> files) {
        return files.filter(file -> file.source().binding().isMistyped());
    }

    /**
     * For a plan, which Trino never asks for. Spark cuts INT96 times rightly, but only into columns with a zone. Flink asks as
     * Spark does and cannot read that type, so neither gets a file that a compaction has given it.
     */
    List<DataFile> withCutTimes(List<DataFile> files, Dialect dialect) {
        return dialect.mayReadWithArrow() || hasLocalTimes(state.schema().columns())
                ? withCutTimes(files)
                : files.stream()
                        .filter(file -> !file.source().outsideStore()
                                && Binding.CUT_TIMES.equals(
                                        file.source().binding().quirk()))
                        .toList();
    }

    private static boolean hasLocalTimes(List<Column> fields) {
        return fields.stream()
                .anyMatch(field ->
                        field.type() == Type.Primitive.TIMESTAMP || hasLocalTimes(Types.children(field.type())));
    }

    /** Those with nanoseconds, which the table cuts. Arrow would filter by them, and Trino round them. */
    private List<DataFile> withCutTimes(List<DataFile> files) {
        Map<ParquetSource, String> quirks = new MisreadFiles(context.parquet(), context.scheduler(), context.cache())
                .among(files.stream().map(DataFile::source), state.schema());
        return files.stream()
                .filter(file -> Binding.CUT_TIMES.equals(quirks.get(file.source())))
                .toList();
    }

    /** In how many replies so many copies are to be handed out, so that the client does not wait too long for one. */
    static long repliesFor(List<DataFile> copies) {
        return Math.max(Math.ceilDiv(copies.size(), MOST_FILES), Math.ceilDiv(bytesOf(copies), MOST_BYTES));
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
    private List<List<DataFile>> misreadByJava(Supplier<Stream<DataFile>> files) {
        boolean odd = OddValues.canBeIn(state.schema());
        return Stream.of(true, false)
                .map(imported -> files.get()
                        .filter(file -> OddValues.isForeign(file.source())
                                && file.source().outsideStore() == imported
                                && (odd || file.source().binding().displaced()))
                        .limit(MOST_JUDGED_FILES)
                        .toList())
                .map(suspects -> misreadByJavaAmong(suspects).toList())
                .toList();
    }

    private Stream<DataFile> misreadByJavaAmong(List<DataFile> suspects) {
        Set<ParquetSource> misleading = Set.copyOf(new OddValues(context)
                .misleading(suspects.stream().map(DataFile::source).toList(), state.schema()));
        return suspects.stream()
                .filter(file -> file.source().binding().displaced() || misleading.contains(file.source()));
    }

    private List<DataFile> withFalseBounds() {
        return state.files()
                .with(FileTrait.WITH_QUIRK)
                .filter(file ->
                        HiddenNaN.isOfFalseBounds(file.source().binding().quirk()))
                .toList();
    }
}
