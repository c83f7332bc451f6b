package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Window;
import io.tidemark.bench.workload.Mix;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.sort.Strides;
import io.tidemark.format.tail.KeySetBuilder;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.RollingTail;
import io.tidemark.format.tail.TailHit;
import io.tidemark.format.tail.TailIndex;
import io.tidemark.format.tail.TailLoader;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.tail.WriteOrder;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What it costs to ask whether a key was written again, for several ways to hold the tail. */
public final class TailScenario {
    private static final int KEYS_PER_COMMIT = 9_000;
    private static final int PROBES = 1 << 20;
    private static final WriteOrder START = WriteOrder.endOf(0);

    /**
     * @param buildNanosPerKey commit by commit, until merging has ended
     * @param missNanos for a key that was not written, as nearly all are
     * @param hitNanos for a key that was, with any reads of key sets, which are in memory here
     */
    record Cost(double bytesPerKey, double buildNanosPerKey, double missNanos, double hitNanos) {}

    private final Scheduler scheduler;
    private final int commits;
    private final KeySetReader keySets;
    private final TailLoader loader;
    private final List<PartKeys> parts;

    private TailScenario(Scheduler scheduler, int commits) {
        this.scheduler = scheduler;
        this.commits = commits;
        ObjectStore store = new MemoryStore();
        this.keySets = new KeySetReader(store, scheduler, new ReadCache(scheduler, 1L << 30));
        this.loader = new TailLoader(keySets, scheduler);
        this.parts = scheduler.map(
                IntStream.range(0, commits).boxed().toList(),
                Runtime.getRuntime().availableProcessors(),
                commit -> write(store, commit));
    }

    public static Map<String, Object> run(int commits, boolean alternatives) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            TailScenario scenario = new TailScenario(scheduler, commits);
            Map<String, Object> figures = new LinkedHashMap<>(Map.of("keys", scenario.keys()));
            scenario.merged(figures);
            if (alternatives) {
                figures.put("one_index_a_commit", scenario.perCommit());
                figures.put("map_of_real_keys", scenario.realKeys());
            }
            return figures;
        }
    }

    private void merged(Map<String, Object> figures) {
        RollingTail rolling = new RollingTail(loader, scheduler);
        long start = System.nanoTime();
        for (int commit = 1; commit <= commits; commit++) {
            rolling.covering(0, commit, (after, through) -> parts.subList((int) after, (int) through));
        }
        while (rolling.merging()) {
            scheduler.sleep(Duration.ofMillis(10));
        }
        double built = nanosPerKey(start);
        TailIndex tail = rolling.current();
        figures.put("segments", tail.segmentCount());
        figures.put("merged", cost(tail.memoryBytes(), built, PROBES, key -> written(tail, key)));
        start = System.nanoTime();
        TailIndex filtered = tail.withFilter(Strides.UNBROKEN);
        figures.put(
                "merged_with_filter",
                cost(filtered.memoryBytes(), built + nanosPerKey(start), PROBES, key -> written(filtered, key)));
    }

    private Cost perCommit() {
        long start = System.nanoTime();
        List<TailIndex> tails =
                parts.stream().map(part -> loader.load(List.of(part))).toList();
        long bytes = tails.stream().mapToLong(TailIndex::memoryBytes).sum();
        return cost(bytes, nanosPerKey(start), PROBES / 512, key -> {
            long hash = KeyHash.of(key);
            return tails.stream()
                    .anyMatch(tail -> tail.first(hash, START, WriteOrder.endOf(commits)) != null && written(tail, key));
        });
    }

    private Cost realKeys() {
        long before = liveHeapBytes();
        long start = System.nanoTime();
        Map<ByteBuffer, WriteOrder> writes = new HashMap<>();
        for (PartKeys part : parts) {
            List<byte[]> keys = keySets.keys(
                    part.keys(), IntStream.range(0, KEYS_PER_COMMIT).toArray());
            for (int i = 0; i < keys.size(); i++) {
                writes.put(ByteBuffer.wrap(keys.get(i)), new WriteOrder(part.instant(), 0, i));
            }
        }
        double built = nanosPerKey(start);
        return cost(liveHeapBytes() - before, built, PROBES, key -> writes.containsKey(ByteBuffer.wrap(key)));
    }

    private boolean written(TailIndex tail, byte[] key) {
        TailSearch search = new TailSearch(tail, commits, keySets, scheduler);
        TailHit hit = search.first(key, 0, key.length, START);
        if (hit == null) {
            return false;
        }
        search.confirm(List.of(hit));
        return hit.write().isPresent();
    }

    private Cost cost(long bytes, double buildNanos, int probes, Predicate<byte[]> written) {
        return new Cost(
                (double) bytes / keys(),
                buildNanos,
                probeNanos(probes, false, written),
                probeNanos(probes / 16, true, written));
    }

    /** The second of two passes, each over other keys. */
    private double probeNanos(int probes, boolean present, Predicate<byte[]> written) {
        double nanos = 0;
        for (int pass = 0; pass < 2; pass++) {
            long seed = pass;
            List<byte[]> keys = IntStream.range(0, probes)
                    .mapToObj(i -> key(Mix.below(Mix.hash(seed, i), keys()) + (present ? 0 : keys())))
                    .toList();
            long start = System.nanoTime();
            for (byte[] key : keys) {
                if (written.test(key) != present) {
                    throw ErrorCode.INTERNAL.error(
                            "The tail is wrong about " + new String(key, StandardCharsets.UTF_8));
                }
            }
            nanos = Window.since(start).seconds() * 1e9 / probes;
        }
        return nanos;
    }

    private long keys() {
        return (long) commits * KEYS_PER_COMMIT;
    }

    private double nanosPerKey(long startNanos) {
        return Window.since(startNanos).seconds() * 1e9 / keys();
    }

    private static long liveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private static PartKeys write(ObjectStore store, int commit) {
        KeySetBuilder builder = new KeySetBuilder();
        for (int i = 0; i < KEYS_PER_COMMIT; i++) {
            byte[] key = key((long) commit * KEYS_PER_COMMIT + i);
            builder.add(new KeyBatch(key, new int[] {0, key.length}, 1));
        }
        byte[] bytes = builder.finish();
        store.put("keys-" + commit, bytes);
        return new PartKeys(commit + 1, 0, new KeysRef(new Slice("keys-" + commit, 0, bytes.length), KEYS_PER_COMMIT));
    }

    private static byte[] key(long number) {
        return new UUID(Mix.hash(1, number), Mix.hash(2, number)).toString().getBytes(StandardCharsets.UTF_8);
    }
}
