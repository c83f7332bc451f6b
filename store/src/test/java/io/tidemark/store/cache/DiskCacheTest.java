package io.tidemark.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
    private static final int SIZE = 2 * BlockId.BYTES + 12_345;
    private static final Slice EXTENT = new Slice("object", 7, SIZE - 7);

    private final MemoryStore store = new MemoryStore();
    private final byte[] bytes = new byte[SIZE];

    private long nowNanos;
    private long nanosPerLookAtTheClock;

    @TempDir
    Path folder;

    /** Fills end before the miss that started them returns. */
    private final class InlineScheduler implements Scheduler {
        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return nowNanos += nanosPerLookAtTheClock;
        }

        @Override
        public RandomGenerator random() {
            return new Random(0);
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return CompletableFuture.completedFuture(work.get());
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return future.isDone();
        }
    }

    @BeforeEach
    void storeObject() {
        new Random(1).nextBytes(bytes);
        store.put("object", bytes);
    }

    @Test
    void whatIsMissedOftenIsFetchedAndThenAnyPartOfItsBlocksHits() {
        DiskCache cache = cache(64 << 20);
        missOften(cache, EXTENT);
        store.delete(List.of("object"));
        Random random = new Random(2);
        for (int i = 0; i < 200; i++) {
            long offset = random.nextLong(EXTENT.length());
            Slice part = EXTENT.slice(
                    offset, random.nextLong(Math.min(1 << random.nextInt(22), EXTENT.length() - offset) + 1));
            assertThat(read(cache, part)).isEqualTo(expected(part));
        }
    }

    @Test
    void aChangedOrLostFileIsOnlyAMiss() throws IOException {
        DiskCache cache = cache(64 << 20);
        Slice part = EXTENT.slice(100, 100);
        missOften(cache, part);
        Files.write(files().get(0), new byte[BlockId.BYTES]);
        missOften(cache, part);
        assertThat(read(cache, part)).isEqualTo(expected(part));
        Files.delete(files().get(0));
        assertThat(read(cache, part)).isNull();
    }

    @Test
    void anotherVersionOfAnObjectDoesNotHit() {
        DiskCache cache = cache(64 << 20);
        missOften(cache, EXTENT);

        assertThat(cache.read(new Excerpt(EXTENT, "other", List.of(EXTENT.slice(0, 1))))
                        .get(0))
                .isNull();
    }

    @Test
    void staysInItsBudgetAndLeavesNothingBehind() throws IOException {
        Files.writeString(folder.resolve("from-before-a-crash"), "rows");
        DiskCache cache = cache(BlockId.BYTES * 3L / 2);
        assertThat(files()).isEmpty();
        for (int i = 0; i < 20; i++) {
            read(cache, EXTENT.slice(i / 7L * BlockId.BYTES, 100));
        }
        assertThat(files().stream().mapToLong(file -> file.toFile().length()).sum())
                .isBetween(1L, BlockId.BYTES * 3L / 2);
        cache.close();
        assertThat(files()).isEmpty();
    }

    @Test
    void aBlockInDemandIsCopiedFromItsKeeper() {
        DiskCache cache = cache(64 << 20);
        store.delete(List.of("object"));
        Slice part = EXTENT.slice(BlockId.BYTES + 5, 100);
        assertThat(readCopy(cache, part)).isNull();
        assertThat(cache.usedBytes()).isZero();
        for (int i = 0; i < 20; i++) {
            readCopy(cache, part);
        }
        assertThat(readCopy(cache, part)).isEqualTo(expected(part));
    }

    @Test
    void readsThatSpreadOverMoreThanTheCacheCopyNothing() {
        DiskCache cache = cache(2 * BlockId.BYTES);
        for (int i = 0; i < 300; i++) {
            readCopy(cache, EXTENT.slice(i % 3L * BlockId.BYTES, 100));
        }
        assertThat(cache.usedBytes()).isZero();
    }

    @Test
    void missesThatSpreadOverMoreThanTheCacheFetchNothing() {
        DiskCache cache = cache(2 * BlockId.BYTES);

        for (int i = 0; i < 300; i++) {
            read(cache, EXTENT.slice(i % 3L * BlockId.BYTES, 100));
        }

        assertThat(cache.usedBytes()).isZero();
    }

    @Test
    void aSlowWriteDefersTheNextFill() throws IOException {
        DiskCache cache = cache(64 << 20);
        Slice later = EXTENT.slice(BlockId.BYTES, 100);
        nanosPerLookAtTheClock = 1_000_000;
        missOften(cache, EXTENT.slice(0, 100));
        nanosPerLookAtTheClock = 0;

        missOften(cache, later);
        assertThat(files()).hasSize(1);
        nowNanos += 10_000_000;
        read(cache, later);

        assertThat(read(cache, later)).isEqualTo(expected(later));
    }

    private static void missOften(DiskCache cache, Slice part) {
        for (int i = 0; i < 4; i++) {
            assertThat(read(cache, part)).isNull();
        }
    }

    private byte[] readCopy(DiskCache cache, Slice part) {
        return cache.readCopies(
                        new Excerpt(EXTENT, null, List.of(part)),
                        block -> expected(block.parts().get(0)))
                .get(0);
    }

    private DiskCache cache(long budget) {
        return new DiskCache(folder, budget, store, new InlineScheduler());
    }

    private static byte[] read(DiskCache cache, Slice part) {
        return cache.read(new Excerpt(EXTENT, null, List.of(part))).get(0);
    }

    private byte[] expected(Slice part) {
        return Arrays.copyOfRange(bytes, (int) part.offset(), (int) (part.offset() + part.length()));
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }
}
