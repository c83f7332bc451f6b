package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeapTest {
    private static final long MIB = 1 << 20;
    private static final long BYTES = 320 * MIB;

    private final Heap heap = new Heap(BYTES);
    private final ManualClock clock = new ManualClock();

    private record Footer(int number) implements CacheKey {
        @Override
        public Origin origin() {
            return new Origin() {};
        }
    }

    @Test
    void claimsAndAFullCacheNeverAddUpToMoreThanTheHeap() {
        ReadCache cache = new ReadCache(clock, BYTES / 3, heap);
        List<Heap.Claim> claims =
                Arrays.stream(HeapAccount.values()).map(heap::claim).toList();
        Random random = new Random(1);
        long most = 0;
        for (int step = 0; step < 2000; step++) {
            Heap.Claim claim = claims.get(random.nextInt(claims.size()));
            if (!claim.raiseTo(claim.bytes() + random.nextLong(20 * MIB), 0)) {
                claim.close();
            }
            fill(cache);
            long claimed = claims.stream().mapToLong(Heap.Claim::bytes).sum();
            assertThat(claimed + cache.usedBytes()).isLessThanOrEqualTo(BYTES);
            assertThat(HeapAccount.values()).allMatch(account -> heap.heldOf(account) <= heap.sizeOf(account));
            most = Math.max(most, claimed);
        }
        assertThat(most).isGreaterThan(BYTES - MIB);
    }

    @Test
    void aFullCacheGivesWayToScansOfHugeValuesAndGrowsBack() {
        ReadCache cache = new ReadCache(clock, BYTES / 3, heap);
        fill(cache);
        try (ReadRoom scans = ReadRoom.frugalIn(heap)) {
            scans.take(36 * MIB);
            assertThat(cache.usedBytes()).isGreaterThan(100 * MIB);

            scans.take(84 * MIB);
            assertThat(cache.usedBytes()).isBetween(40 * MIB, 50 * MIB);
        }
        fill(cache);
        assertThat(cache.usedBytes()).isGreaterThan(100 * MIB);
    }

    @Test
    void readsLeaveRoomForTheLargestCommit() {
        takeAllUnder(HeapAccount.READS);

        assertThat(List.of(HeapAccount.BODIES, HeapAccount.HUGE_BODIES)).allMatch(this::takesAllOf);
    }

    @Test
    void readsSortsAndTailsLeaveRoomForCommitsAndFooters() {
        takeAllUnder(HeapAccount.LASTING);

        assertThat(List.of(HeapAccount.BODIES, HeapAccount.DECODED_FOOTERS)).allMatch(this::takesAllOf);
    }

    @Test
    void workThatCanDoWithLessLeavesAMarginOfASmallHeapOnly() {
        Heap small = Heap.ofProcess(512 * MIB);
        assertThat(small.claim(HeapAccount.BUILD_BUFFERS).raiseIfSpare(64 * MIB))
                .isTrue();
        assertThat(small.claim(HeapAccount.SORTS).raiseTowards(256 * MIB)).isEqualTo(128 * MIB);
        assertThat(small.claim(HeapAccount.BUILD_BUFFERS).raiseIfSpare(MIB)).isFalse();
        assertThat(small.claim(HeapAccount.PARTS).raiseTo(128 * MIB, 0)).isTrue();

        Heap large = Heap.ofProcess(4096 * MIB);
        assertThat(large.claim(HeapAccount.BUILD_BUFFERS).raiseIfSpare(1536 * MIB))
                .isTrue();
        assertThat(large.claim(HeapAccount.SORTS).raiseTowards(2048 * MIB)).isEqualTo(2048 * MIB);
    }

    @Test
    void aTurnDoesNotWaitForEverForWhatItsOwnRequestHolds() {
        takeAllUnder(HeapAccount.READS);
        assertThat(takesAllOf(HeapAccount.HUGE_BODIES)).isTrue();

        assertThat(refusalOf(() -> HeapGate.during(clock, heap.claim(HeapAccount.BULK), 30 * MIB, () -> 1)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(Duration.ofNanos(clock.nowNanos)).hasSeconds(30);
    }

    @Test
    void aTurnLargerThanItsAccountRunsAloneAndCountsInFull() {
        long held = HeapGate.during(clock, heap.claim(HeapAccount.BULK), 100 * MIB, () -> {
            try (HeapQueue.Place next = heap.claim(HeapAccount.BULK).queueFor(1, HeapQueue.Rule.TURN)) {
                assertThat(next.granted()).isNotDone();
            }
            return heap.heldOf(HeapAccount.ALL);
        });

        assertThat(held).isEqualTo(100 * MIB);
        assertThat(heap.heldOf(HeapAccount.ALL)).isZero();
    }

    @Test
    void aTurnThatCanNeverFitIsRefusedWithNoWait() {
        assertThat(refusalOf(() -> HeapGate.during(clock, 9 * HeapGate.CAPACITY, "a copy", () -> 1)))
                .isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(clock.nowNanos).isZero();
    }

    @Test
    void aSmallReadNeedsNoLockOfTheHeap() {
        synchronized (heap) {
            assertThat(CompletableFuture.runAsync(() -> {
                        try (ReadRoom room = ReadRoom.eagerIn(heap)) {
                            room.part().take(200 << 10);
                        }
                    }))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }

    private boolean takesAllOf(HeapAccount account) {
        return heap.claim(account).raiseTo(heap.sizeOf(account), 0);
    }

    private void takeAllUnder(HeapAccount parent) {
        for (HeapAccount account : HeapAccount.values()) {
            for (long bytes = 0; account.parent == parent && bytes < BYTES; bytes += MIB) {
                heap.claim(account).raiseTo(MIB, 0);
            }
        }
        assertThat(heap.heldOf(parent)).isEqualTo(heap.sizeOf(parent));
    }

    private static ErrorCode refusalOf(Runnable work) {
        return catchThrowableOfType(NoRoomException.class, work::run).code();
    }

    private static void fill(ReadCache cache) {
        for (int number = 0; number < 120; number++) {
            cache.put(new Footer(number), number, MIB);
        }
    }
}
