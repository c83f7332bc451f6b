package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.Task;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.ShardAddress;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that following needs while nodes of release 0.5.0 may still run. Such a node has no tail for a followed table, so a record brings
 * whole vectors, and each equality delete costs a read of the keys that it may match. The last three tasks come only from its sequencer.
 */
public final class Level5 {
    private static final long FIRST_LEAD = 1_000;
    private static final long LONGEST_LEAD = 1_000_000;

    private final Term term;
    private final Workers workers;

    /** How many instants other jobs may take while one task finds deletes. */
    private long lead = FIRST_LEAD;

    Level5(Term term, Workers workers) {
        this.term = term;
        this.workers = workers;
    }

    /** Empty if the round has only what changed, and a row may live again. */
    Optional<SnapshotsFollowed> change(DeleteSearch search, RoundPin pin) {
        Round round = search.round();
        if (search.isNeedless()) {
            return Optional.of(new SnapshotsFollowed(round.steps(), null));
        }
        Job job = pin.job();
        TableState state = job.snapshot();
        List<DeleteSearch.Share> shares = search.divide(round.deletions(), state);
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
