package io.tidemark.format.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyHash;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class HashProbeTest {
    private static final int ROWS = 2_500_000;
    private static final HashRange KEPT = HashRange.share(0, 1);
    private static final RunFixture FIXTURE = new RunFixture(Layout.HASH, RunLimits.DEFAULT);

    /** Every 200th row has one hot key, whose entries fill several blocks. */
    private static final Run RUN = FIXTURE.index(
            List.of(IntStream.range(0, ROWS)
                    .mapToObj(row -> key(row % 200 == 0 ? 0 : row))
                    .toList()),
            false);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final CountingStore counted = new CountingStore(FIXTURE.store);
    private final ReadCache cache = new ReadCache(scheduler, 1 << 24);
    private final List<byte[]> disk = new ArrayList<>();
    private final Map<Slice, byte[]> shelved = new ConcurrentHashMap<>();
    private final Scratch scratch = bytes -> {
        disk.add(bytes);
        return Scratch.IN_HEAP.keep(bytes);
    };

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @AfterAll
    static void release() {
        FIXTURE.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void aRangeGivesEveryRowOfItsKeys(int shares) {
        IndexCopies copies = new IndexCopies(scratch, 1 << 30, scheduler);
        for (int share = 0; share < shares; share++) {
            for (int step : new int[] {1_000_001, 997, 3, 1}) {
                check(copies, HashRange.share(share, shares), step);
            }
        }
    }

    @Test
    void probesThatReadAWholeStretchCopyItAtOnce() {
        IndexCopies copies = new IndexCopies(scratch, 1 << 30, scheduler);
        Slice stretch = new Slice("shard", 0, 13 << 20);

        assertThat(copies.claim(stretch, List.of(stretch.slice(0, 13_000)))).isFalse();
        assertThat(copies.claim(stretch, List.of(stretch.slice(0, 12 << 20)))).isTrue();
    }

    @Test
    void aStretchIsCopiedOnlyOnceItsReadsHaveCostAsMuch() {
        IndexCopies copies = new IndexCopies(scratch, 1 << 30, scheduler);
        probe(copies, KEPT, List.of(7));
        assertThat(copies.usedBytes()).isLessThan(RUN.bytes() / 2);

        check(copies, KEPT, 9_973);
        long requests = counted.count(RequestKind.READ).requests();
        check(copies, KEPT, 997);

        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(requests);
        assertThat(copies.usedBytes()).isBetween(RUN.bytes() * 9 / 10, RUN.bytes());
    }

    @Test
    void aChangedCopyIsMadeAgain() {
        IndexCopies copies = new IndexCopies(scratch, 1 << 30, scheduler);
        check(copies, KEPT, 997);
        int made = disk.size();
        disk.forEach(bytes -> IntStream.range(0, bytes.length / 1000).forEach(i -> bytes[1000 * i] ^= 1));

        check(copies, KEPT, 991);

        assertThat(disk).hasSize(2 * made);
    }

    @Test
    void theCopiesOfAnEarlierProcessSpareTheStore() {
        check(restart(), KEPT, 997);
        long requests = counted.count(RequestKind.READ).requests();

        check(restart(), KEPT, 991);

        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(requests);
    }

    @Test
    void aCopyThatChangedBetweenTwoProcessesIsNotUsed() {
        check(restart(), KEPT, 997);
        shelved.values().forEach(bytes -> Arrays.fill(bytes, (byte) 0));

        check(restart(), KEPT, 991);

        assertThat(shelved.values()).isNotEmpty().noneMatch(bytes -> Arrays.equals(bytes, new byte[bytes.length]));
    }

    @Test
    void copiesOfShardsThatWereDeletedMeanwhileAreErased() {
        check(restart(), KEPT, 997);
        IndexCopies copies = restart();
        copies.eraseDeletedIfUnused(counted);
        assertThat(shelved).isNotEmpty();

        copies.eraseDeletedIfUnused(new MemoryStore());

        assertThat(shelved).isEmpty();
        assertThat(copies.usedBytes()).isZero();
    }

    private IndexCopies restart() {
        return IndexCopies.on(
                new CopyShelf() {
                    @Override
                    public Scratch.Kept keep(Slice stretch, byte[] bytes) {
                        shelved.put(stretch, bytes);
                        return new Shelved(shelved, stretch);
                    }

                    @Override
                    public Map<Slice, Scratch.Kept> inherit() {
                        return shelved.keySet().stream()
                                .collect(
                                        Collectors.toMap(stretch -> stretch, stretch -> new Shelved(shelved, stretch)));
                    }
                },
                1 << 30,
                scheduler);
    }

    private record Shelved(Map<Slice, byte[]> shelf, Slice stretch) implements Scratch.Kept {
        @Override
        public void read(int offset, byte[] target, int targetOffset, int length) {
            System.arraycopy(shelf.get(stretch), offset, target, targetOffset, length);
        }

        @Override
        public void free() {
            shelf.remove(stretch);
        }
    }

    @Test
    void aFullDiskOrASmallBudgetCostsOnlyReads() {
        IndexCopies full = new IndexCopies(
                bytes -> {
                    throw new IOException("No space left on device");
                },
                1 << 30,
                scheduler);
        IndexCopies small = new IndexCopies(scratch, RUN.bytes() / 2, scheduler);
        for (int step : new int[] {997, 991}) {
            check(full, KEPT, step);
            check(small, KEPT, step);
        }

        assertThat(full.usedBytes()).isZero();
        assertThat(disk).hasSize(1);
    }

    private void check(IndexCopies copies, HashRange range, int step) {
        List<Integer> asked = IntStream.iterate(0, number -> number < ROWS + ROWS / 10, number -> number + step)
                .filter(number -> KeyHash.of(key(number)) >= range.from() && KeyHash.of(key(number)) < range.to())
                .boxed()
                .toList();
        Set<Long> expected = asked.stream()
                .flatMapToLong(number -> number == 0
                        ? LongStream.range(0, ROWS / 200).map(row -> 200 * row)
                        : LongStream.of(number).filter(row -> row < ROWS && row % 200 != 0))
                .boxed()
                .collect(Collectors.toSet());

        assertThat(probe(copies, range, asked).equals(expected))
                .as("every %d in %s", step, range)
                .isTrue();
    }

    private Set<Long> probe(IndexCopies copies, HashRange range, List<Integer> asked) {
        long[] hashes = asked.stream()
                .mapToLong(number -> KeyHash.of(key(number)))
                .sorted()
                .toArray();
        Set<Long> ordinals = new HashSet<>();
        new HashProbe(counted, scheduler, cache, copies)
                .plan(HashProbe.shardsIn(RUN, range), range, hashes)
                .forEach(step -> step.run((probe, ordinal) -> {
                    assertThat(KeyHash.of(key(ordinal % 200 == 0 ? 0 : (int) ordinal)))
                            .isEqualTo(hashes[probe]);
                    ordinals.add(ordinal);
                }));
        return ordinals;
    }

    private static byte[] key(int number) {
        return ("key-" + number).getBytes(UTF_8);
    }
}
