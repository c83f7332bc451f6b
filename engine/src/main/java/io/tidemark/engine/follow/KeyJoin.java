package io.tidemark.engine.follow;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.settling.ShuffledRows;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.task.Output;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.HashList;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Provenance;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Applies a census's equality deletes with one read of each file, however many keys they have. Their keys are shuffled by hash,
 * and so are those of the rows that pass a filter of them. Each range is then joined by itself (journal/decisions/verifying-in-one-pass.md).
 */
final class KeyJoin {
    private static final int MOST_FILES_PER_TASK = 256;

    /** So that a large file is much work, whatever count its writer gives. */
    private static final int BYTES_PER_KEY = 256;

    private static final long EVERYWHERE = 0;

    /** What a task needs to add its rows. */
    public record Sieve(List<Integer> columns, List<Slice> hashes, long keys, int ranges, Output output) {
        private static final int PARALLEL_READS = 8;
        private static final long LEAST_FILTER_BYTES = 1 << 20;

        private record Key(Slice origin) implements CacheKey {}

        /** A worker's tasks share the filter. With too little memory it only lets more rows through. */
        <R> R withFilter(Storage node, Function<HashFilter, R> work) {
            long wanted = HashFilter.bytesFor(keys);
            return node.cache()
                    .forJobs()
                    .with(
                            new Key(hashes.getFirst()),
                            wanted,
                            granted -> load(node, Math.min(1, (double) Math.max(LEAST_FILTER_BYTES, granted) / wanted)),
                            work);
        }

        private HashFilter load(Storage node, double shareOfRoom) {
            HashFilter filter = new HashFilter((long) (keys * shareOfRoom), KeyHash.BITS);
            node.scheduler().map(hashes, PARALLEL_READS, slice -> {
                long[] some = HashList.open(node.store().read(slice), slice.location());
                synchronized (filter) {
                    Arrays.stream(some).forEach(filter::add);
                }
                return slice;
            });
            return filter;
        }
    }

    private final CensusTakers takers;
    private final Sieve sieve;
    private final ShuffledRows keys;
    private final Map<Long, Long> lastSequenceByScope = new HashMap<>();

    /** Reads the deletes, which have the same columns. */
    KeyJoin(CensusTakers takers, String layout, List<SourceFile> deletes, Output output) {
        this.takers = takers;
        deletes.forEach(file ->
                lastSequenceByScope.merge(scopeOf(file), file.provenance().sequence(), Math::max));
        double total = deletes.stream().mapToDouble(KeyJoin::keysIn).sum();
        double keysPerTask = takers.rowsPerTask(total, 1.0 / 16, 1.0 / 2);
        int ranges = (int) Math.ceil(total / keysPerTask);
        List<ShuffleDeletedKeys.Shuffled> shuffled = takers.runAll(
                Groups.packed(deletes, file -> Math.max(keysIn(file) / keysPerTask, 1.0 / MOST_FILES_PER_TASK)).stream()
                        .map(some -> new ShuffleDeletedKeys(layout, some, ranges, output))
                        .toList());
        this.keys = ShuffledRows.join(shuffled.stream().map(ShuffleDeletedKeys.Shuffled::keys));
        this.sieve = new Sieve(
                deletes.getFirst().equalityIds(),
                shuffled.stream().flatMap(some -> some.hashes().stream()).toList(),
                shuffled.stream().mapToLong(ShuffleDeletedKeys.Shuffled::count).sum(),
                ranges,
                output);
    }

    /** The specification's rule, apart from the follower's. */
    static boolean reaches(SourceFile equalities, Provenance data) {
        return data.sequence() < equalities.provenance().sequence()
                && (equalities.deletesEverywhere()
                        || equalities.provenance().partition().equals(data.partition()));
    }

    static long scopeOf(SourceFile equalities) {
        return equalities.deletesEverywhere() ? EVERYWHERE : partitionOf(equalities.provenance());
    }

    /** A guess, which only spreads the work. */
    static double keysIn(SourceFile equalities) {
        return Math.clamp(Math.max(equalities.rows(), equalities.size() / BYTES_PER_KEY), 1, Integer.MAX_VALUE / 16);
    }

    Sieve sieve() {
        return sieve;
    }

    /** Those in which some delete is later than the file. */
    long[] scopesOf(Provenance data) {
        return LongStream.of(EVERYWHERE, partitionOf(data))
                .filter(scope -> data.sequence() < lastSequenceByScope.getOrDefault(scope, Long.MIN_VALUE))
                .toArray();
    }

    /** The dead among these rows, by the number of their file. */
    Map<Long, DeadRows> deadAmong(ShuffledRows rows) {
        Map<Long, DeadRows> dead = new ConcurrentHashMap<>();
        takers.forEach(
                IntStream.range(0, sieve.ranges)
                        .mapToObj(range -> new JoinDeletedKeys(keys.range(range), rows.range(range)))
                        .filter(task -> !task.rows().isEmpty())
                        .toList(),
                found -> found.byFile().forEach((file, some) -> dead.merge(file, some, DeadRows::plus)));
        return dead;
    }

    private static long partitionOf(Provenance provenance) {
        byte[] text = provenance.partition().getBytes(StandardCharsets.UTF_8);
        return KeyDigest.of(text, 0, text.length).low();
    }
}
