package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.fuzz.Fuzz;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.sort.Strides;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shards of every form, sound and damaged, through scans, lookups, probes and merges. See {@link Fuzz}. */
class RunFuzzTest {
    private static final String SHARD = "fuzzed";
    private static final List<KeyShape> SHAPES = Stream.of(KeyShape.values())
            .filter(shape -> shape != KeyShape.SOME_HUGE)
            .toList();

    private enum Harm {
        NONE,
        ANYWHERE,
        IN_A_BLOCK,
        IN_THE_DIRECTORY
    }

    @Test
    void aShardGivesItsEntriesOrReportsDamage() throws InterruptedException {
        Fuzz.run("shards", 3_000, (fuzz, random) -> {
            Layout layout = random.nextInt(3) == 0 ? Layout.HASH : Layout.SORTED;
            RunLimits limits = new RunLimits(
                            1 << 20, 1 << 20, 40 << random.nextInt(4), 1000, random.nextInt(2) << 20, 1000)
                    .with(
                            layout == Layout.SORTED && random.nextBoolean()
                                    ? new EntryShape(List.of(random.nextInt(9), 8))
                                    : null);
            List<byte[]> keys = keys(random);
            Harm harm = random.nextBoolean() ? Harm.IN_A_BLOCK : Fuzz.any(List.of(Harm.values()), random);
            byte[] written = shard(
                    layout,
                    limits,
                    keys,
                    block -> harm == Harm.IN_A_BLOCK && random.nextBoolean() ? Damage.of(block, random) : block);
            byte[] recorded = harm == Harm.IN_THE_DIRECTORY ? Damage.behindChecksums(written, random) : written;
            MemoryStore store = new MemoryStore();
            store.put(SHARD, harm == Harm.ANYWHERE ? Damage.of(recorded, random) : recorded);

            Optional<Shard> shard = fuzz.read(SHARD, () -> new EncodedShard(recorded).at(SHARD, 0));
            if (shard.isEmpty() && harm != Harm.NONE) {
                return;
            }
            Run run = new Run(new long[] {1}, new int[] {keys.size()}, List.of(shard.orElseThrow()));
            byte[] key = Fuzz.any(keys, random);
            List<Integer> right = IntStream.range(0, keys.size())
                    .filter(row -> Arrays.equals(keys.get(row), key))
                    .boxed()
                    .toList();
            for (Consumer<Set<Integer>> way : waysToFind(key, store, layout, limits, run)) {
                // A merge does not check the order of its input, so that damage shows in what it wrote.
                Optional<List<Integer>> found = fuzz.read(
                        error -> error instanceof DamagedObjectException damage
                                && (damage.location().equals(SHARD)
                                        || harm == Harm.IN_A_BLOCK
                                        || harm == Harm.IN_THE_DIRECTORY),
                        () -> {
                            Set<Integer> rows = new TreeSet<>();
                            way.accept(rows);
                            return List.copyOf(rows);
                        });
                if (harm == Harm.NONE || (harm == Harm.ANYWHERE && found.isPresent())) {
                    assertThat(found).contains(right);
                }
            }
        });
    }

    @Test
    void aMergeThatEntriesOutOfOrderUpsetNamesTheirShard() {
        RunLimits pairs = new RunLimits(1 << 20, 1 << 20, 2, 1000, 1 << 20, 1000);
        List<byte[]> blocks = new ArrayList<>();
        List<byte[]> keys = Collections.nCopies(400, new byte[] {1});
        shard(Layout.SORTED, pairs, keys, block -> {
            blocks.add(block);
            return block;
        });
        byte[] reversed = shard(Layout.SORTED, pairs, keys, block -> blocks.remove(blocks.size() - 1));
        MemoryStore store = new MemoryStore();
        store.put(SHARD, reversed);
        Run run = new Run(new long[] {1}, new int[] {keys.size()}, List.of(new EncodedShard(reversed).at(SHARD, 0)));
        // Limits that no other test has, so that no larger buffer is left over from one.
        RunLimits limits = new RunLimits(1 << 20, 1 << 20, 401, 1000, 1 << 20, 1000);

        assertThatThrownBy(() -> merge(store, Layout.SORTED, limits, run))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContainingAll(SHARD, "out of order");
    }

    private static Run merge(MemoryStore store, Layout layout, RunLimits limits, Run run) {
        AtomicInteger names = new AtomicInteger();
        return Run.merged(
                List.of(run),
                new RunMerger(new KeptPieces(store, 0), Prefetch.NONE, Fuzz.INLINE, Fuzz.emptyCache(), limits)
                        .merge(
                                layout,
                                MergePlan.ranges(List.of(run), List.of()).get(0),
                                () -> "merged" + names.incrementAndGet()));
    }

    private static List<Consumer<Set<Integer>>> waysToFind(
            byte[] key, MemoryStore store, Layout layout, RunLimits limits, Run run) {
        RunReader reader = new RunReader(store, Fuzz.INLINE, Fuzz.emptyCache(), limits);
        BiConsumer<Run, Set<Integer>> scan = (scanned, rows) -> reader.scan(layout, scanned, (hash, file, row) -> {
            if (hash == KeyHash.of(key)) {
                rows.add(row);
            }
        });
        List<Consumer<Set<Integer>>> ways = new ArrayList<>();
        ways.add(rows -> scan.accept(run, rows));
        ways.add(rows -> reader.find(layout, run, List.of(KeyRange.exactly(key)), (file, row) -> rows.add(row)));
        ways.add(rows -> scan.accept(merge(store, layout, limits, run), rows));
        if (layout == Layout.HASH) {
            HashRange all = HashRange.share(0, 1);
            ways.add(rows -> new HashProbe(
                            store,
                            Fuzz.INLINE,
                            Fuzz.emptyCache(),
                            new IndexCopies(Scratch.IN_HEAP, 1 << 20, Fuzz.INLINE))
                    .plan(HashProbe.shardsIn(run, all), all, new long[] {KeyHash.of(key)})
                    .forEach(step -> step.run((probe, ordinal) -> rows.add((int) ordinal))));
        }
        return ways;
    }

    /** Some end in a number that goes with their row, as times do. */
    private static List<byte[]> keys(Random random) {
        List<byte[]> keys = Fuzz.any(SHAPES, random).keys(random, 1 + random.nextInt(1 << random.nextInt(10)));
        return random.nextBoolean()
                ? keys
                : IntStream.range(0, keys.size())
                        .mapToObj(row -> ByteBuffer.allocate(keys.get(row).length + Long.BYTES)
                                .put(keys.get(row))
                                .putLong(Long.MIN_VALUE + 100_000L * row + random.nextInt(9))
                                .array())
                        .toList();
    }

    private static byte[] shard(Layout layout, RunLimits limits, List<byte[]> keys, UnaryOperator<byte[]> change) {
        ByteArrayOutputStream shard = new ByteArrayOutputStream();
        DirectoryBuilder directory = new DirectoryBuilder(layout, false);
        BlockSink sink = (bytes, length, entries, floor, last) -> {
            byte[] block = change.apply(Arrays.copyOf(bytes, length));
            shard.writeBytes(block);
            directory.add(block, block.length, entries, floor, last);
        };
        EntrySorter sorter = EntrySorter.of(layout, Strides.UNBROKEN);
        BlockEncoder encoder = BlockEncoder.of(layout, sink, limits, false);
        sorter.add(RunFixture.batch(keys), 0, keys.size(), 0);
        sorter.drainTo(encoder);
        encoder.finish();
        shard.writeBytes(directory.seal());
        return shard.toByteArray();
    }
}
