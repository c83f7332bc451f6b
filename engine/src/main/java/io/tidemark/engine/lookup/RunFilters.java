package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.JobCosts;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.StoredRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bloom filters of the smaller runs of one index, in the cache. A table gains such runs with age, and a key is in
 * few of them. A filter is made once lookups have spent about as much on its run as making it will, so an index that is
 * seldom asked pays nothing.
 */
record RunFilters(Readers readers, TablePaths table, IndexSpec index) {
    private static final Logger LOG = LoggerFactory.getLogger(RunFilters.class);
    /** A probe reads a block of 2,048 entries, but its request costs as much as reading this many in a row. */
    private static final int ENTRIES_PER_PROBE = 32_768;

    private static final int SORTED_ENTRIES_PER_PROBE = 4096;
    private static final int LEAST_PROBES = 4;
    private static final int ENTRIES_OF_A_SMALL_RUN = 1 << 20;

    /** Tiers are of fourfold size, so all of an index's filters take little more than the largest. */
    private static final int SHARE_OF_CACHE = 4;

    private record Key(TablePaths origin, long index, long run) implements CacheKey {}

    private record MakerKey(TablePaths origin, int sizeClass) implements CacheKey {}

    private record Entry(AtomicLong probesLeft, @Nullable HashFilter filter) {}

    boolean has(StoredRun stored) {
        return readers.cache().ifPresent(keyOf(stored)) instanceof Entry entry && entry.filter() != null;
    }

    /** Whether the filter is being made, so that the run will soon be cheap to rule out. */
    boolean isComing(StoredRun stored) {
        return price(stored.run()) < Long.MAX_VALUE
                && isClaimed(entryOf(stored).probesLeft().get());
    }

    /** Runs the load, and then makes the filter, if it has room and nobody has begun to. */
    void prepare(StoredRun stored, Runnable load) {
        AtomicLong probesLeft = entryOf(stored).probesLeft();
        long before = probesLeft.getAndSet(Long.MAX_VALUE);
        try {
            load.run();
        } catch (RuntimeException e) {
            probesLeft.set(before);
            throw e;
        }
        if (!isClaimed(before)) {
            make(keyOf(stored), stored.run(), probesLeft);
        }
    }

    private static boolean isClaimed(long probesLeft) {
        return probesLeft > Integer.MAX_VALUE;
    }

    /** Those of the {@linkplain IndexSpec#entryRanges entries} of exact keys that the run may have. */
    List<KeyRange> passing(StoredRun stored, List<KeyRange> keys) {
        Entry entry = entryOf(stored);
        if (entry.filter() instanceof HashFilter filter) {
            List<KeyRange> passing = new ArrayList<>();
            for (KeyRange key : keys) {
                if (filter.mayContain(KeyHash.of(key.from()))) {
                    passing.add(key);
                }
            }
            return passing;
        }
        if (entry.probesLeft().addAndGet(-keys.size()) <= 0) {
            // A cold server wants them all at once, and has no CPU to spare. But new small runs must not wait for a
            // large one.
            int sizeClass =
                    (Long.SIZE - Long.numberOfLeadingZeros(entries(stored.run()) / ENTRIES_OF_A_SMALL_RUN) + 2) / 3;
            AtomicBoolean making = readers.cache().get(new MakerKey(table, sizeClass), AtomicBoolean::new, _ -> 0);
            if (making.compareAndSet(false, true)) {
                entry.probesLeft().set(Long.MAX_VALUE);
                readers.scheduler().after(Duration.ZERO, () -> {
                    try {
                        JobCosts.of("MakeFilters", () -> make(keyOf(stored), stored.run(), entry.probesLeft()));
                    } finally {
                        making.set(false);
                    }
                });
            }
        }
        return keys;
    }

    private Key keyOf(StoredRun stored) {
        return new Key(table, index.id(), stored.id());
    }

    private Entry entryOf(StoredRun stored) {
        return readers.cache().get(keyOf(stored), () -> new Entry(new AtomicLong(price(stored.run())), null), _ -> 0);
    }

    private long price(Run run) {
        long entries = entries(run);
        boolean fits = HashFilter.bytesFor(entries) <= readers.cache().budgetBytes() / SHARE_OF_CACHE;
        return fits
                ? LEAST_PROBES
                        + entries / (index.layout() == Layout.HASH ? ENTRIES_PER_PROBE : SORTED_ENTRIES_PER_PROBE)
                : Long.MAX_VALUE;
    }

    private HashFilter make(Key key, Run run, AtomicLong probesLeft) {
        // With the entries of dropped files, which a lookup on an older state may still want.
        Run whole = new Run(new long[run.fileIds().length], run.fileRows(), run.shards());
        HashFilter filter = new HashFilter(entries(run), KeyHash.BITS);
        Gathered hashes = new Gathered(filter);
        try {
            if (index.covering()) {
                readers.runs()
                        .findKeys(
                                whole,
                                List.of(KeyRange.startingWith(new byte[0])),
                                (bytes, start, end, _, _) ->
                                        hashes.add(KeyHash.of(bytes, start, CoveringKeys.endOfKey(bytes, start, end))));
            } else {
                readers.runs().scan(index.layout(), whole, (hash, _, _) -> hashes.add(hash));
            }
            hashes.flush();
            readers.cache().put(key, new Entry(probesLeft, filter), filter.memoryBytes());
        } catch (TidemarkException e) {
            LOG.debug("Cannot make a filter of run {}; lookups read the run, and report their own errors", key, e);
            probesLeft.set(price(run));
        }
        return filter;
    }

    /** A sorted run's hashes lie all over the filter. Added in a short loop, their misses of the processor's caches overlap. */
    private static final class Gathered {
        private final HashFilter filter;
        private final long[] hashes = new long[1024];
        private int count;

        Gathered(HashFilter filter) {
            this.filter = filter;
        }

        void add(long hash) {
            hashes[count++] = hash;
            if (count == hashes.length) {
                flush();
            }
        }

        void flush() {
            for (int i = 0; i < count; i++) {
                filter.add(hashes[i]);
            }
            count = 0;
        }
    }

    private static long entries(Run run) {
        return run.shards().stream().mapToLong(Shard::entries).sum();
    }
}
