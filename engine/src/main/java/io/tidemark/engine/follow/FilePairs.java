package io.tidemark.engine.follow;

import io.tidemark.engine.Settings;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.settling.ShuffledRows;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.task.Output;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Pairs a census's entries with the files of an instant, and has each pair compared. One thread uses it. */
final class FilePairs {
    private static final int MOST_FILES_PER_TASK = 256;

    /** These wait in the heap for the join, at about 300 bytes each. */
    private static final int MOST_FILES_PER_JOIN = 1 << 18;

    private static final int UNLISTED_FILES_AT_ONCE = 1 << 16;
    private static final long[] NO_SCOPES = {};

    /** An entry, a file of the table, or both. */
    private record Couple(@Nullable SourceFile listed, CompareFiles.Pair pair) {
        long rows() {
            return pair.held() instanceof DataFile held
                    ? held.rows()
                    : Objects.requireNonNull(listed).rows();
        }
    }

    private final CensusTakers takers;
    private final TableState state;
    private final SourceHead head;
    private final long instant;
    private final SourceComparison.Depth depth;
    private final Predicate<@Nullable DataFile> wanted;
    private final FilesByLocation files;
    private final Roaring64NavigableMap taken = new Roaring64NavigableMap();
    private final Findings findings = new Findings();
    private final @Nullable KeyJoin join;

    /** The equality deletes that each task reads for itself. */
    private final List<SourceFile> unjoined;

    private final List<Findings.Match> waiting = new ArrayList<>();
    private final List<ShuffledRows> sifted = new ArrayList<>();

    /**
     * @param wanted the table's files to compare. It gets null for an entry that the table lacks.
     * @param deletes all of the snapshot's
     */
    FilePairs(
            CensusTakers takers,
            SourceHead head,
            long instant,
            SourceComparison.Depth depth,
            Predicate<@Nullable DataFile> wanted,
            Collection<SourceFile> deletes) {
        this.wanted = wanted;
        this.takers = takers;
        this.state = takers.state();
        this.head = head;
        this.instant = instant;
        this.depth = depth;
        this.files = new FilesByLocation(state.files(), FileQuery.ANY);
        // Counts add up only if each row is in one join, so that is for the columns that most deletes go by.
        List<List<SourceFile>> byColumns = deletes.stream()
                .filter(file -> !file.deletesByPosition())
                .collect(Collectors.groupingBy(SourceFile::equalityIds))
                .values()
                .stream()
                .sorted(Comparator.comparingDouble(
                        some -> -some.stream().mapToDouble(KeyJoin::keysIn).sum()))
                .toList();
        this.join = byColumns.isEmpty() || !joins(state, takers.node().settings())
                ? null
                : new KeyJoin(
                        takers,
                        head.layout(true),
                        byColumns.getFirst(),
                        new Output(state.paths().workPrefix(state.instant())));
        this.unjoined = byColumns.stream()
                .skip(join == null ? 0 : 1)
                .flatMap(List::stream)
                .toList();
    }

    /** A table that one task compares needs no shuffle. */
    static boolean joins(TableState state, Settings settings) {
        return state.files().live().files() > MOST_FILES_PER_TASK
                || state.files().live().rows() > settings.taskRows() / 4;
    }

    void compare(List<TakeCensus.Found> shares) {
        List<Couple> couples = new ArrayList<>();
        List<CompareFiles> tasks = new ArrayList<>();
        for (TakeCensus.Found share : shares) {
            plan(
                    share.entries().stream()
                            .sorted(Comparator.comparing(
                                    entry -> entry.file().provenance().partition()))
                            .map(this::couple)
                            .toList(),
                    share.deletes(),
                    couples,
                    tasks);
        }
        run(couples, tasks);
    }

    /** After the last share. */
    Findings finish() {
        state.filesAt(instant, FileQuery.withId(id -> !taken.contains(id)))
                .map(file -> new Couple(null, new CompareFiles.Pair(null, NO_SCOPES, file)))
                .gather(Gatherers.windowFixed(UNLISTED_FILES_AT_ONCE))
                .forEach(unlisted -> {
                    List<Couple> couples = new ArrayList<>();
                    List<CompareFiles> tasks = new ArrayList<>();
                    plan(unlisted, Map.of(), couples, tasks);
                    run(couples, tasks);
                });
        endJoin();
        findings.conclude();
        return findings;
    }

    /** It tries the live files first, since they match fewer entries. */
    private Couple couple(TakeCensus.Entry entry) {
        SourceFile listed = entry.file();
        Provenance sought = Objects.requireNonNull(state.following()).spelled()
                ? listed.provenance()
                : listed.provenance().withSpelling(0);
        Optional<DataFile> held = files.at(listed.location())
                .filter(file -> file.visibleAt(instant) && !taken.contains(file.id()))
                .filter(file -> !(state.provenanceOf(file.id()) instanceof Provenance known) || known.equals(sought))
                .min(Comparator.comparing(DataFile::removed))
                .map(file -> state.file(file.id()));
        held.ifPresent(file -> taken.addLong(file.id()));
        long[] scopes = join == null ? NO_SCOPES : join.scopesOf(listed.provenance());
        boolean opens = depth == SourceComparison.Depth.FOOTERS
                || listed.rows() <= 0
                || scopes.length > 0
                || !entry.numbers().isEmpty()
                || unjoined.stream().anyMatch(deletes -> KeyJoin.reaches(deletes, listed.provenance()));
        return new Couple(listed, new CompareFiles.Pair(opens ? entry : null, scopes, held.orElse(null)));
    }

    /** Adds the tasks for those that need a read, and their couples in the same order. */
    private void plan(
            List<Couple> some, Map<Integer, SourceFile> deletes, List<Couple> couples, List<CompareFiles> tasks) {
        Map<Boolean, List<Couple>> byNeed = some.stream()
                .filter(couple -> wanted.test(couple.pair.held()))
                .collect(Collectors.partitioningBy(couple -> needsRead(couple.pair)));
        byNeed.getOrDefault(false, List.of())
                .forEach(couple -> findings.add(matchOf(couple, CompareFiles.Counts.NONE)));
        double rowsPerTask = takers.rowsPerTask((double) state.files().live().rows(), 1.0 / 4, 2);
        for (List<Couple> group : Groups.packed(
                byNeed.getOrDefault(true, List.of()),
                couple -> Math.max(couple.rows() / rowsPerTask, 1.0 / MOST_FILES_PER_TASK))) {
            tasks.add(taskFor(
                    group.stream().map(Couple::pair).toList(), deletes, (long) waiting.size() + couples.size()));
            couples.addAll(group);
        }
    }

    private boolean needsRead(CompareFiles.Pair pair) {
        return pair.entry() != null
                || (pair.held() instanceof DataFile held && state.tail().mayHaveDeletes(held, instant));
    }

    private CompareFiles taskFor(List<CompareFiles.Pair> pairs, Map<Integer, SourceFile> deletes, long firstNumber) {
        List<TakeCensus.Entry> entries =
                pairs.stream().flatMap(pair -> Stream.ofNullable(pair.entry())).toList();
        Map<Integer, SourceFile> positions = new TreeMap<>();
        for (int number :
                RoaringBitmap.or(entries.stream().map(TakeCensus.Entry::numbers).iterator())) {
            positions.put(number, Objects.requireNonNull(deletes.get(number)));
        }
        return new CompareFiles(
                head.layout(true),
                head.schema(),
                pairs,
                positions,
                unjoined.stream()
                        .filter(some -> entries.stream()
                                .anyMatch(entry ->
                                        KeyJoin.reaches(some, entry.file().provenance())))
                        .toList(),
                join == null ? null : join.sieve(),
                firstNumber,
                KnownDeletes.of(
                        state,
                        pairs.stream()
                                .flatMap(pair -> Stream.ofNullable(pair.held()))
                                .toList(),
                        instant),
                instant);
    }

    private void run(List<Couple> couples, List<CompareFiles> tasks) {
        Iterator<Couple> next = couples.iterator();
        for (CompareFiles.Compared compared : takers.runAll(tasks)) {
            compared.byPair().forEach(counts -> waiting.add(matchOf(next.next(), counts)));
            sifted.add(compared.sifted());
        }
        if (join == null || waiting.size() >= MOST_FILES_PER_JOIN) {
            endJoin();
        }
    }

    private void endJoin() {
        Map<Long, DeadRows> dead = join == null ? Map.of() : join.deadAmong(ShuffledRows.join(sifted.stream()));
        for (int number = 0; number < waiting.size(); number++) {
            findings.add(waiting.get(number).withDeadInSource(dead.getOrDefault((long) number, DeadRows.NONE)));
        }
        waiting.clear();
        sifted.clear();
    }

    private static Findings.Match matchOf(Couple couple, CompareFiles.Counts counts) {
        Findings.Side source = couple.listed == null
                ? null
                : new Findings.Side(Objects.requireNonNullElse(counts.rows(), couple.rows()), counts.inSource());
        if (couple.pair.held() instanceof DataFile held) {
            return new Findings.Match(
                    held.source().location(),
                    source,
                    new Findings.Side(held.rows(), counts.inTable()),
                    held.id(),
                    held.removed(),
                    counts.replaced());
        }
        // Release 0.4.0 left empty files out, which changes no answer.
        boolean empty = counts.rows() instanceof Long rows && rows == 0;
        return new Findings.Match(
                Objects.requireNonNull(couple.listed).location(), source, empty ? source : null, 0, false, false);
    }
}
