package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.settling.RangeOwners;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.Task;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.FileStarts;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.ShardAddress;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * All that following needs while nodes of release 0.5.0 may still run. Such a node has no tail for a followed table, so a record brings
 * whole vectors, and the rows that equality deletes may match are read first. {@link ReadDeletedKeys} comes only from its sequencer.
 */
public final class Level5 {
    private static final long FIRST_LEAD = 1_000;
    private static final long LONGEST_LEAD = 1_000_000;
    private static final double KEYS_PER_PROBE = 1 << 20;
    private static final int DELETE_FILES_PER_TASK = 32;
    private static final int FILES_PER_TASK = 256;

    /** Entries include a key's dead versions, and a few keys may have very many. */
    private static final int MOST_HITS = 1 << 23;

    /** Fetching one row costs about as much as scanning the keys of this many. */
    private static final long ROWS_PER_SUSPECT = 400;

    private final Term term;
    private final Workers workers;
    private final RangeOwners keepers;

    /** How many instants other jobs may take while one task finds deletes. */
    private long lead = FIRST_LEAD;

    Level5(Term term, Workers workers) {
        this.term = term;
        this.workers = workers;
        this.keepers = new RangeOwners(term);
    }

    /** Empty if the round has only what changed, and a row may live again. */
    Optional<SnapshotsFollowed> change(DeleteSearch search, RoundPin pin) {
        Round round = search.round();
        if (search.isNeedless()) {
            return Optional.of(new SnapshotsFollowed(round.steps(), null));
        }
        Job job = pin.job();
        TableState state = job.snapshot();
        List<DeleteSearch.Share> shares =
                throughAnIndex(search, job).orElseGet(() -> search.divide(round.deletions(), state));
        long firstInstant =
                Math.ceilDiv(term.state().instant() + lead * Math.max(1, shares.size()), FIRST_LEAD) * FIRST_LEAD;
        List<FindDeletes> tasks = shares.stream()
                .map(share -> new FindDeletes(
                        search.layout(),
                        share.deletions(),
                        share.targets(),
                        search.complete(),
                        firstInstant,
                        job.output(),
                        KnownDeletes.of(state, share.files(), state.instant())))
                .toList();
        Map<Long, VectorRef> vectors = new TreeMap<>();
        for (FindDeletes.Found found : workers.runAll(tasks, search.areSmall(shares))) {
            if (!found.revived().isEmpty() && !search.complete() && !round.bringsWholeVectors()) {
                return Optional.empty();
            }
            Map<Long, Long> renewed = new HashMap<>();
            found.revived().forEach(id -> renewed.put(id, round.renew(id)));
            found.vectors().forEach((id, vector) -> vectors.put(renewed.getOrDefault(id, id), vector));
        }
        if (term.state().instant() >= firstInstant) {
            // The record will be refused.
            lead = Math.min(LONGEST_LEAD, lead * 10);
        }
        return Optional.of(new SnapshotsFollowed(
                round.steps(),
                vectors.isEmpty() ? null : new SnapshotsFollowed.Vectors(job.pin(), firstInstant, vectors, null)));
    }

    /** Empty unless a hash index spares the tasks a read of all the older files. */
    private Optional<List<DeleteSearch.Share>> throughAnIndex(DeleteSearch search, Job job) {
        Round round = search.round();
        TableState state = job.snapshot();
        Map<Boolean, List<Deletion>> byKey = round.deletions().stream()
                .collect(Collectors.partitioningBy(deletion -> deletion.role() == Deletion.Role.ADDED
                        && deletion.file().deletesByEquality()));
        List<Deletion> added = byKey.getOrDefault(true, List.of());
        List<SourceFile> deletes = added.stream().map(Deletion::file).toList();
        if (search.complete()
                || round.freesAFile(round.deletions(), search.rule())
                || !(indexFor(deletes, state).orElse(null) instanceof Index index)
                || !(suspects(search.layout(), deletes, index, job).orElse(null)
                        instanceof Map<Long, RoaringBitmap> suspects)) {
            return Optional.empty();
        }
        Set<Long> unindexed = new TreeSet<>(round.addedIds());
        index.coverage().debt().stream()
                .filter(id -> state.provenanceOf(id) != null)
                .forEach(unindexed::add);
        LongFunction<Target> narrowed = id -> {
            Target whole =
                    state.file(id) instanceof DataFile file ? round.target(id).with(file) : round.target(id);
            RoaringBitmap rows = suspects.getOrDefault(id, new RoaringBitmap());
            return unindexed.contains(id)
                            || rows.getLongCardinality() * ROWS_PER_SUSPECT
                                    > whole.file().rows()
                    ? whole
                    : new Target(whole.file(), whole.provenance(), whole.firstStep(), whole.endStep(), rows.toArray());
        };

        // A file's vector is written whole, so each is in one share.
        Set<Long> left = new TreeSet<>(unindexed);
        left.addAll(suspects.keySet());
        List<DeleteSearch.Share> shares = new ArrayList<>();
        for (DeleteSearch.Share share : search.divide(byKey.getOrDefault(false, List.of()), state)) {
            share.files().forEach(file -> left.remove(file.id()));
            shares.add(shareOf(
                    Stream.concat(share.deletions().stream(), added.stream()).toList(),
                    share.files().stream()
                            .map(file -> narrowed.apply(file.id()))
                            .toList()));
        }
        Groups.packed(
                        left.stream().map(narrowed::apply).toList(),
                        target -> Math.max(
                                (double) rowsToRead(target) / term.settings().taskRows(), 1.0 / FILES_PER_TASK))
                .forEach(targets -> shares.add(shareOf(added, targets)));
        return Optional.of(shares);
    }

    private static DeleteSearch.Share shareOf(List<Deletion> deletions, List<Target> targets) {
        return new DeleteSearch.Share(
                deletions,
                targets,
                targets.stream().mapToLong(Level5::rowsToRead).sum());
    }

    private static long rowsToRead(Target target) {
        return target.suspects() instanceof int[] few
                ? few.length * ROWS_PER_SUSPECT
                : target.file().rows();
    }

    private static Optional<Index> indexFor(List<SourceFile> deletes, TableState state) {
        return state.indexes().values().stream()
                .filter(index -> index.spec().layout() == Layout.HASH
                        && index.maintained()
                        && index.backfill().finished())
                .filter(index -> index.spec().terms().leadingColumns().size()
                        == index.spec().terms().size())
                .filter(index -> !deletes.isEmpty()
                        && deletes.stream()
                                .allMatch(file -> index.spec().terms().leadingColumns().stream()
                                        .allMatch(column -> file.equalityIds().contains(column.id()))))
                .max(Comparator.comparingInt(index -> index.spec().terms().size()));
    }

    /** By the id of a live file, the rows that have the hash of a deleted key. Empty if the index cannot tell. */
    private Optional<Map<Long, RoaringBitmap>> suspects(String layout, List<SourceFile> deletes, Index index, Job job) {
        List<Run> runs =
                index.coverage().runs().values().stream().map(StoredRun::run).toList();
        List<FileStarts> starts =
                runs.stream().map(run -> new FileStarts(run.fileRows())).toList();
        Map<Long, RoaringBitmap> suspects = new TreeMap<>();
        for (List<SourceFile> batch : Groups.packed(deletes, file -> file.rows() / KEYS_PER_PROBE)) {
            if (batch.getFirst().rows() > KEYS_PER_PROBE) {
                return Optional.empty();
            }
            long[] hashes = hashesIn(layout, batch, index.spec().terms().leadingColumns());
            List<ProbeDeletedKeys.Hits> found;
            try {
                found = probe(runs, hashes, job);
            } catch (DamagedObjectException damage) {
                IndexTasks.reportDamage(term, index.id(), damage.location());
                return Optional.empty();
            }
            for (ProbeDeletedKeys.Hits hits : found) {
                if (hits.pairs().size() < runs.size()) {
                    return Optional.empty();
                }
                for (int run = 0; run < runs.size(); run++) {
                    long[] pairs = hits.pairs().get(run);
                    for (int at = 1; at < pairs.length; at += 2) {
                        int file = starts.get(run).fileOf(pairs[at]);
                        suspects.computeIfAbsent(runs.get(run).fileIds()[file], _ -> new RoaringBitmap())
                                .add((int) (pairs[at] - starts.get(run).start(file)));
                    }
                }
            }
        }
        suspects.keySet().removeIf(id -> id == Run.DROPPED || job.snapshot().provenanceOf(id) == null);
        return Optional.of(suspects);
    }

    private long[] hashesIn(String layout, List<SourceFile> deletes, List<Column> columns) {
        List<DigestDeletedKeys> tasks = Groups.ofSize(deletes, DELETE_FILES_PER_TASK).stream()
                .map(some -> new DigestDeletedKeys(layout, some, 0, columns))
                .toList();
        return workers.runAll(tasks, true).stream()
                .map(keys -> DigestRows.decode(keys.rows(), "the keys of a source's deletes"))
                .flatMapToLong(keys -> IntStream.range(0, keys.size()).mapToLong(keys::key))
                .sorted()
                .distinct()
                .toArray();
    }

    private List<ProbeDeletedKeys.Hits> probe(List<Run> runs, long[] hashes, Job job) {
        List<String> chosen = keepers.choose(job.snapshot());
        TaskGroup group = new TaskGroup(Lane.QUICK);
        List<CompletableFuture<ProbeDeletedKeys.Hits>> tasks = new ArrayList<>();
        for (int i = 0; i < chosen.size(); i++) {
            HashRange range = HashRange.share(i, chosen.size());
            long[] sought = Arrays.stream(hashes)
                    .filter(hash -> hash >= range.from() && hash < range.to())
                    .toArray();
            ProbeDeletedKeys task = new ProbeDeletedKeys(
                    runs.stream().map(run -> HashProbe.shardsIn(run, range)).toList(),
                    new long[runs.size()],
                    range,
                    sought,
                    new long[sought.length],
                    MOST_HITS / chosen.size());
            tasks.add(keepers.run(job, task, group, chosen.get(i)));
        }
        // A failure must not end the job, since a scan can still do the work.
        return tasks.stream().map(job::await).toList();
    }

    /**
     * Turns a round's delete files into the deletion vectors of some data files.
     *
     * @param complete the deletions are all that the snapshot has, and not only what changed
     * @param firstInstant that of the round's first step
     * @param logged what the delete log has of the targets, which their new vectors take over
     */
    @JsonTypeName("FindDeaths")
    public record FindDeletes(
            String layout,
            List<Deletion> deletions,
            List<Target> targets,
            boolean complete,
            long firstInstant,
            Output output,
            @Nullable KnownDeletes logged)
            implements SourceTask<FindDeletes.Found>, WritingTask<FindDeletes.Found> {
        /**
         * @param vectors by file id, those that changed
         * @param revived the files in which a dead row lives again, or may. A vector cannot say that, so such a file needs a
         *     new id. If the deletions were complete, its vector here is for that one.
         */
        public record Found(Map<Long, VectorRef> vectors, List<Long> revived) {}

        @Override
        public Found run(Storage node, SourceReader source) {
            List<DeletionVector> stored = KnownDeletes.vectors(
                    logged, Readers.of(node), targets.stream().map(Target::file).toList());
            List<Target> alive = IntStream.range(0, targets.size())
                    .mapToObj(i -> targets.get(i).sparing(stored.get(i)))
                    .toList();
            List<DeletedRows> found = new DeleteMatcher(
                            node, source, alive, (deletion, target) -> deletion.appliesTo(target, source))
                    .match(deletions);
            VectorPack pack = new VectorPack(output.names(node, "vectors").get());
            Map<Long, VectorRef> vectors = new TreeMap<>();
            List<Long> revived = new ArrayList<>();
            for (int i = 0; i < targets.size(); i++) {
                DataFile file = targets.get(i).file();
                DeletionVector fresh = found.get(i).asVector(firstInstant);
                boolean revives = complete
                        ? !fresh.deadAt(Long.MAX_VALUE).contains(stored.get(i).deadAt(Long.MAX_VALUE))
                        : found.get(i).mayRevive();
                DeletionVector before = revives ? DeletionVector.EMPTY : stored.get(i);
                DeletionVector after = before.union(fresh);
                if (revives) {
                    revived.add(file.id());
                }
                if (after.size() > before.size()) {
                    vectors.put(file.id(), new VectorRef(pack.add(after), after.size()));
                }
            }
            if (!vectors.isEmpty()) {
                pack.write(node.store());
            }
            return new Found(vectors, revived);
        }

        @Override
        public Stream<Slice> outputsIn(Found found) {
            return found.vectors().values().stream().map(VectorRef::slice);
        }

        @Override
        public Stream<SourceFile> deleteFiles() {
            return deletions.stream().map(Deletion::file);
        }

        @Override
        public Class<Found> resultType() {
            return Found.class;
        }
    }

    /** Reads what equality deletes hold in an index's columns, as the keys of that index. */
    @JsonTypeName("ReadDeletedKeys")
    public record ReadDeletedKeys(String layout, List<SourceFile> deletes, List<Column> columns)
            implements SourceTask<ReadDeletedKeys.Keys> {

        public record Keys(List<byte[]> list) {}

        @Override
        public Keys run(Storage node, SourceReader source) {
            return new Keys(node
                    .scheduler()
                    .map(
                            deletes,
                            EqualityDeletes.parallelReads(node, deletes.stream()),
                            file -> keysOf(file, columns, node, source))
                    .stream()
                    .flatMap(List::stream)
                    .toList());
        }

        @Override
        public Stream<SourceFile> deleteFiles() {
            return deletes.stream();
        }

        @Override
        public Class<Keys> resultType() {
            return Keys.class;
        }

        static List<byte[]> keysOf(SourceFile deletes, List<Column> columns, Storage node, SourceReader source) {
            List<byte[]> keys = new ArrayList<>();
            EqualityDeletes.forEachKey(
                    deletes,
                    columns,
                    node,
                    source,
                    (_, bytes, start, end) -> keys.add(Arrays.copyOfRange(bytes, start, end)));
            return keys;
        }
    }

    /**
     * Reads what equality deletes hold in a hash index's columns.
     *
     * @param firstNumber that of the first file among its round's
     */
    @JsonTypeName("DigestDeletedKeys")
    public record DigestDeletedKeys(String layout, List<SourceFile> deletes, int firstNumber, List<Column> columns)
            implements SourceTask<DigestDeletedKeys.Digested> {
        /** @param rows {@link DigestRows} of each key's hash, its file's number and its digest */
        @SuppressWarnings("ArrayRecordComponent")
        public record Digested(byte[] rows) {}

        @Override
        public Digested run(Storage node, SourceReader source) {
            List<List<byte[]>> keys = node.scheduler()
                    .map(
                            deletes,
                            EqualityDeletes.parallelReads(node, deletes.stream()),
                            file -> ReadDeletedKeys.keysOf(file, columns, node, source));
            DigestRows rows = new DigestRows();
            for (int i = 0; i < keys.size(); i++) {
                for (byte[] key : keys.get(i)) {
                    rows.add(KeyHash.of(key), firstNumber + i, KeyDigest.of(key, 0, key.length));
                }
            }
            return new Digested(rows.encode(0, rows.size()));
        }

        @Override
        public Stream<SourceFile> deleteFiles() {
            return deletes.stream();
        }

        @Override
        public Class<Digested> resultType() {
            return Digested.class;
        }
    }

    /**
     * Finds the entries of ascending hashes in the runs of a hash index. It reads no data file, and its worker comes to keep a copy
     * of the range, as for settling.
     *
     * @param runs the shards of each
     * @param lastFiles the highest file id of each run
     * @param floors for each hash, the file id below which it is not sought. A hot key has any number of dead versions there.
     * @param most it gives up beyond this many entries
     */
    @JsonTypeName("ProbeDeletedKeys")
    @SuppressWarnings("ArrayRecordComponent")
    public record ProbeDeletedKeys(
            List<List<ShardAddress>> runs, long[] lastFiles, HashRange kept, long[] hashes, long[] floors, long most)
            implements Task<ProbeDeletedKeys.Hits> {
        /** A step may hold 13 MB. */
        private static final int PARALLEL_STEPS = 8;

        private static final int PARALLEL_RUNS = 32;

        /** @param pairs for each run, a hash and an ordinal for each of its hits; none if there were too many */
        public record Hits(List<long[]> pairs) {}

        private record Step(int run, long[] sought, HashProbe.Step probes) {}

        @Override
        public Hits run(NodeContext node) {
            HashProbe probe = new HashProbe(node.store(), node.scheduler(), node.cache(), node.indexCopies());
            List<Step> steps = node
                    .scheduler()
                    .map(IntStream.range(0, runs.size()).boxed().toList(), PARALLEL_RUNS, run -> {
                        long[] sought = soughtIn(run);
                        return probe.plan(runs.get(run), kept, sought).stream()
                                .map(probes -> new Step(run, sought, probes));
                    })
                    .stream()
                    .flatMap(ofRun -> ofRun)
                    .toList();
            AtomicLong room = new AtomicLong(most);
            List<long[]> found = node.scheduler().map(steps, PARALLEL_STEPS, step -> {
                LongStream.Builder pairs = LongStream.builder();
                step.probes.run((number, ordinal) -> {
                    if (room.decrementAndGet() >= 0) {
                        pairs.add(step.sought[number]).add(ordinal);
                    }
                });
                return pairs.build().toArray();
            });
            if (room.get() < 0) {
                return new Hits(List.of());
            }
            List<LongStream.Builder> byRun =
                    Stream.generate(LongStream::builder).limit(runs.size()).toList();
            for (int i = 0; i < steps.size(); i++) {
                Arrays.stream(found.get(i)).forEach(byRun.get(steps.get(i).run));
            }
            return new Hits(byRun.stream().map(pairs -> pairs.build().toArray()).toList());
        }

        @Override
        public Class<Hits> resultType() {
            return Hits.class;
        }

        private long[] soughtIn(int run) {
            return Arrays.stream(floors).allMatch(floor -> floor <= lastFiles[run])
                    ? hashes
                    : IntStream.range(0, hashes.length)
                            .filter(i -> floors[i] <= lastFiles[run])
                            .mapToLong(i -> hashes[i])
                            .toArray();
        }
    }
}
