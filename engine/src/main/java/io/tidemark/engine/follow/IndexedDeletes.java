package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.engine.settling.RangeOwners;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.FileStarts;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Search;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows that equality deletes may match through a ready index on some of their columns. Without one, each
 * commit of an upsert job costs a read of the key columns of its whole partition.
 */
final class IndexedDeletes implements TableSource {
    /** These bound what the sequencer's server holds. Beyond them, workers scan. */
    static final long MOST_KEYS = 1 << 20;

    private static final int MOST_ROWS_PER_KEY = 4;
    /** Entries include a key's dead versions, and a few keys may have very many. */
    private static final int SPARE_ENTRIES = 1 << 22;

    private static final int DELETE_FILES_PER_TASK = 32;
    private static final int KEYS_PER_LOOKUP = 10_000;
    private static final int PARALLEL_LOOKUPS = 8;

    private final Term term;
    private final Workers workers;
    private final TableReader reader;
    private final RangeOwners keepers;
    private final DoubtedDeletes doubts;

    IndexedDeletes(Term term, Workers workers, DoubtedDeletes doubts) {
        this.doubts = doubts;
        this.term = term;
        this.workers = workers;
        this.reader = new TableReader(term.node(), this);
        this.keepers = new RangeOwners(term);
    }

    /** How many of these steps a round should have, so that their keys are not too many for an index. */
    int stepsThatFit(List<Difference> steps) {
        List<SourceFile> deletes = new ArrayList<>();
        for (int step = 0; step < steps.size(); step++) {
            boolean served = canServe(deletes);
            steps.get(step).added().stream()
                    .filter(file -> !file.equalityIds().isEmpty())
                    .forEach(deletes::add);
            if (served && keysIn(deletes) > MOST_KEYS) {
                return step;
            }
        }
        return steps.size();
    }

    /** Whether an index that has all its entries has the columns of these equality deletes. */
    boolean canServe(List<SourceFile> deletes) {
        return canServe(term.state(), keysOf(deletes));
    }

    /** @param keys the ids of each delete file's columns */
    static boolean canServe(TableState state, Set<List<Integer>> keys) {
        return serving(state, keys).findAny().isPresent();
    }

    /** Whether none can yet, and one that will is being built at full speed. */
    static boolean willServe(TableState state, Set<List<Integer>> keys) {
        return coming(state, keys).findAny().isPresent();
    }

    /** An index becomes ready only after the first deletes, so they can wait for no other kind. */
    static boolean willServeBeforeReady(TableState state, Set<List<Integer>> keys) {
        return coming(state, keys).anyMatch(index -> index.spec().layout() == Layout.HASH);
    }

    private static Stream<Index> coming(TableState state, Set<List<Integer>> keys) {
        return canServe(state, keys)
                ? Stream.empty()
                : state.indexes().values().stream()
                        .filter(index -> index.building() && index.maxRowsPerSecond() == 0 && covers(keys, index));
    }

    static Set<List<Integer>> keysOf(List<SourceFile> deletes) {
        return deletes.stream().map(SourceFile::equalityIds).collect(Collectors.toSet());
    }

    /** The files that the best index for these deletes knows nothing of. Empty if there is none. */
    static Optional<Set<Long>> debtFor(TableState state, List<SourceFile> deletes) {
        return serving(state, keysOf(deletes))
                .findFirst()
                .map(index -> canProbe(index) ? index.coverage().debt() : Set.of());
    }

    /** Empty if no index narrows them down. */
    Optional<Suspects> suspects(Job job, String layout, List<SourceFile> deletes) {
        if (keysIn(deletes) > MOST_KEYS) {
            return Optional.empty();
        }
        for (Index index : serving(job.snapshot(), keysOf(deletes)).toList()) {
            List<Column> columns = index.spec().terms().leadingColumns();
            Optional<Suspects> found = canProbe(index)
                    ? probe(job, index, digest(layout, deletes, columns))
                    : lookUp(
                            index,
                            workers.run(new ReadDeletedKeys(layout, deletes, columns), true)
                                    .list());
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    @Override
    public TableState fresh() {
        return term.state();
    }

    @Override
    public void reportDamagedRun(long indexId, String location) {
        IndexTasks.reportDamage(term, indexId, location);
    }

    /** By their writers' counts, which choose only the way. */
    private static long keysIn(List<SourceFile> deletes) {
        return deletes.stream().mapToLong(SourceFile::rows).sum();
    }

    /** The best first. */
    private static Stream<Index> serving(TableState state, Set<List<Integer>> keys) {
        return state.indexes().values().stream()
                .filter(index -> (index.ready() || canProbe(index)) && covers(keys, index))
                .sorted(Comparator.<Index>comparingInt(
                                index -> -index.spec().terms().size())
                        .thenComparing(index -> index.spec().layout() != Layout.HASH));
    }

    private static boolean canProbe(Index index) {
        return index.spec().layout() == Layout.HASH
                && index.maintained()
                && index.backfill().finished();
    }

    private static boolean covers(Set<List<Integer>> keys, Index index) {
        IndexTerms terms = index.spec().terms();
        return terms.leadingColumns().size() == terms.size()
                && !keys.isEmpty()
                && keys.stream()
                        .allMatch(key ->
                                terms.leadingColumns().stream().map(Column::id).allMatch(key::contains));
    }

    private DigestRows digest(String layout, List<SourceFile> deletes, List<Column> columns) {
        List<DigestDeletedKeys> tasks = new ArrayList<>();
        for (List<SourceFile> some : Groups.ofSize(deletes, DELETE_FILES_PER_TASK)) {
            tasks.add(new DigestDeletedKeys(layout, some, tasks.size() * DELETE_FILES_PER_TASK, columns));
        }
        return DigestRows.join(workers.runAll(tasks, true).stream()
                        .map(keys -> DigestRows.decode(keys.rows(), "the keys of a source's deletes"))
                        .toList())
                .sorted();
    }

    /** Every row of a file in debt is a suspect. */
    private Optional<Suspects> probe(Job job, Index index, DigestRows keys) {
        TableState state = job.snapshot();
        List<Run> runs =
                index.coverage().runs().values().stream().map(StoredRun::run).toList();
        List<ProbeDeletedKeys.Hits> found;
        try {
            int[] firsts = IntStream.iterate(0, row -> row < keys.size(), keys::endOfKey)
                    .toArray();
            List<Column> columns = index.spec().terms().leadingColumns();
            found = probe(
                    job,
                    runs,
                    Arrays.stream(firsts).mapToLong(keys::key).toArray(),
                    Arrays.stream(firsts)
                            .mapToLong(row -> doubts.floorOf(columns, keys, row))
                            .toArray());
        } catch (DamagedObjectException damage) {
            reportDamagedRun(index.id(), damage.location());
            return Optional.empty();
        }
        if (found.stream().anyMatch(some -> some.pairs().size() < runs.size())) {
            return Optional.empty();
        }
        List<Suspects.Hit> hits = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            FileStarts starts = new FileStarts(runs.get(i).fileRows());
            for (ProbeDeletedKeys.Hits some : found) {
                long[] pairs = some.pairs().get(i);
                for (int at = 0; at < pairs.length; at += 2) {
                    int file = starts.fileOf(pairs[at + 1]);
                    hits.add(new Suspects.Hit(
                            pairs[at], runs.get(i).fileIds()[file], (int) (pairs[at + 1] - starts.start(file))));
                }
            }
        }
        Map<Long, RoaringBitmap> rows = new TreeMap<>();
        hits.forEach(hit ->
                rows.computeIfAbsent(hit.fileId(), _ -> new RoaringBitmap()).add(hit.position()));
        Set<Long> debt = index.coverage().debt();
        debt.stream()
                .map(state::file)
                .filter(Objects::nonNull)
                .forEach(file -> rows.put(file.id(), RoaringBitmap.bitmapOfRange(0, file.rows())));
        rows.keySet().removeIf(id -> !(state.file(id) instanceof DataFile file) || file.removed());
        hits.removeIf(hit -> !rows.containsKey(hit.fileId()));
        return Optional.of(
                new Suspects(rows, new Suspects.Hashed(index.spec().terms().leadingColumns(), keys, hits, debt)));
    }

    private List<ProbeDeletedKeys.Hits> probe(Job job, List<Run> runs, long[] hashes, long[] floors) {
        long[] lastFiles = runs.stream()
                .mapToLong(run -> Arrays.stream(run.fileIds()).max().orElse(Run.DROPPED))
                .toArray();
        List<String> workers = keepers.choose(job.snapshot());
        TaskGroup group = new TaskGroup(Lane.QUICK);
        List<CompletableFuture<ProbeDeletedKeys.Hits>> tasks = new ArrayList<>();
        for (int i = 0; i < workers.size(); i++) {
            HashRange range = HashRange.share(i, workers.size());
            int from = Search.first(0, hashes.length, at -> hashes[at] >= range.from());
            int to = Search.first(from, hashes.length, at -> hashes[at] >= range.to());
            ProbeDeletedKeys task = new ProbeDeletedKeys(
                    runs.stream().map(run -> HashProbe.shardsIn(run, range)).toList(),
                    lastFiles,
                    range,
                    Arrays.copyOfRange(hashes, from, to),
                    Arrays.copyOfRange(floors, from, to),
                    (long) MOST_ROWS_PER_KEY * (to - from) + SPARE_ENTRIES / workers.size());
            tasks.add(keepers.run(job, task, group, workers.get(i)));
        }
        // A failure must not end the job, since a scan can still do the work.
        return tasks.stream().map(job::await).toList();
    }

    /** In the keys' order, so that no two lookups read the same blocks of a sorted index. */
    private Optional<Suspects> lookUp(Index index, List<byte[]> keys) {
        List<Column> columns = index.spec().terms().leadingColumns();
        Map<Long, RoaringBitmap> suspects = new TreeMap<>();
        AtomicLong room = new AtomicLong((long) MOST_ROWS_PER_KEY * keys.size() + KEYS_PER_LOOKUP);
        List<KeyRange> ranges = keys.stream()
                .sorted(Arrays::compareUnsigned)
                .map(KeyRange::exactly)
                .toList();
        try {
            term.scheduler().map(Groups.ofSize(ranges, KEYS_PER_LOOKUP), PARALLEL_LOOKUPS, some -> {
                try (Answer answer = reader.lookup(
                        index.name(),
                        actual -> unlessReplaced(columns, actual, new Condition.Encoded(some)),
                        ReadOptions.LATEST.withAddresses())) {
                    while (room.get() >= 0 && answer.hasNext()) {
                        Object[] address = answer.next();
                        room.decrementAndGet();
                        synchronized (suspects) {
                            suspects.computeIfAbsent((Long) address[0], _ -> new RoaringBitmap())
                                    .add(Math.toIntExact((Long) address[1]));
                        }
                    }
                }
                return some;
            });
        } catch (TidemarkException unusable) {
            // The index was dropped or is damaged, or a file has expired. A scan does not depend on it.
            return Optional.empty();
        }
        return room.get() < 0 ? Optional.empty() : Optional.of(new Suspects(suspects, null));
    }

    private static Condition unlessReplaced(List<Column> expected, List<Column> actual, Condition condition) {
        if (!expected.equals(actual)) {
            throw ErrorCode.NOT_FOUND.error("The index has been replaced");
        }
        return condition;
    }
}
