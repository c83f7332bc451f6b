package io.tidemark.format.run;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.store.MemoryStore;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints what one commit's run, and a merge of eight, cost in CPU and garbage. docs/performance/build.md has the command. */
public final class SmallRunBenchmark {
    private static final int BATCHES = 9;
    private static final int BATCH_ROWS = 1000;
    private static final int RUNS_PER_MERGE = 8;
    private static final int COMMITS = 64;
    private static final int ROUNDS = 9;
    private static final String LETTERS = "ABDEFGHJLNPQRSTUWXYZ";
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Random random = new Random(1);
    private final MemoryStore store = new MemoryStore();
    private final Layout layout;
    private final List<List<KeyBatch>> commits;

    private SmallRunBenchmark(Layout layout) {
        this.layout = layout;
        this.commits = Stream.generate(
                        () -> Stream.generate(this::batch).limit(BATCHES).toList())
                .limit(COMMITS)
                .toList();
    }

    public static void main(String[] arguments) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            new SmallRunBenchmark(Layout.HASH).run(scheduler);
            new SmallRunBenchmark(Layout.SORTED).run(scheduler);
        }
    }

    private void run(SystemScheduler scheduler) {
        measure("run", 8 * COMMITS, commit -> build(commit % COMMITS));
        List<Run> runs = IntStream.range(0, COMMITS).mapToObj(this::stored).toList();
        measure("merge", 2 * COMMITS, merge -> {
            int first = merge * RUNS_PER_MERGE % COMMITS;
            RangeMerge all = MergePlan.ranges(runs.subList(first, first + RUNS_PER_MERGE), List.of())
                    .get(0);
            new RunMerger(store, Prefetch.NONE, scheduler, new ReadCache(scheduler, 1 << 24), null)
                    .merge(layout, all, () -> "merged");
            store.delete(List.of("merged"));
        });
    }

    private EncodedShard build(int commit) {
        RunBuilder builder = new RunBuilder(layout);
        commits.get(commit).forEach(builder::add);
        return builder.finish();
    }

    private Run stored(int commit) {
        EncodedShard shard = build(commit);
        store.put("run" + commit, shard.bytes());
        return new Run(new long[] {commit}, new int[] {BATCHES * BATCH_ROWS}, List.of(shard.at("run" + commit, 0)));
    }

    private void measure(String name, int times, IntConsumer action) {
        long[] micros = new long[ROUNDS];
        long garbage = 0;
        for (int round = 0; round < ROUNDS; round++) {
            long allocated = allocatedBytes();
            long start = System.nanoTime();
            IntStream.range(0, times).forEach(action);
            micros[round] = (System.nanoTime() - start) / times / 1000;
            garbage = (allocatedBytes() - allocated) / times;
        }
        Arrays.sort(micros);
        System.out.printf(
                "%s %s: median %d us, best %d us, %d KB of garbage%n",
                layout, name, micros[ROUNDS / 2], micros[0], garbage / 1000);
    }

    private static long allocatedBytes() {
        return Arrays.stream(THREADS.getThreadAllocatedBytes(THREADS.getAllThreadIds()))
                .sum();
    }

    private KeyBatch batch() {
        return RunFixture.batch(Stream.generate(() ->
                        layout == Layout.HASH ? new UUID(random.nextLong(), random.nextLong()).toString() : postcode())
                .limit(BATCH_ROWS)
                .map(key -> key.getBytes(StandardCharsets.UTF_8))
                .toList());
    }

    /** About Zipf 0.8 over 1.8 million. */
    private String postcode() {
        int number = (int) ((long) Math.pow(1 + 16.8 * random.nextDouble(), 5) * 1_112_471 % 1_800_000);
        int sector = number / 150;
        return "" + LETTERS.charAt(sector / 100 % 20) + LETTERS.charAt(sector / 2000) + (1 + sector / 4 % 25) + ' '
                + (1 + sector % 4) + LETTERS.charAt(number % 150 % 20) + LETTERS.charAt(number % 150 / 20);
    }
}
