package io.tidemark.core;

import static io.tidemark.core.HeapAccount.BULK;
import static io.tidemark.core.HeapAccount.MERGED_WRITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.core.HeapQueue.Place;
import io.tidemark.core.HeapQueue.Rule;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Both accounts that are used here have 40 MiB. */
class HeapQueueTest {
    private static final long MIB = 1 << 20;

    private final Heap heap = new Heap(320 * MIB);

    @ParameterizedTest
    @EnumSource(names = {"SHARE", "TURN"})
    void laterWorkThatWouldFitDoesNotPassLargeWork(Rule rule) {
        Heap.Claim first = holding(BULK, 20);
        Heap.Claim large = heap.claim(BULK);
        Place ofLarge = large.queueFor(40 * MIB, rule);
        Place later = heap.claim(BULK).queueFor(10 * MIB, rule);
        assertThat(later.granted()).isNotDone();

        first.close();
        assertThat(ofLarge.granted()).isDone();
        assertThat(later.granted()).isNotDone();

        large.close();
        assertThat(later.granted()).isDone();
    }

    @Test
    void workThatGivesUpLetsTheNextGo() {
        holding(BULK, 20);
        Place large = heap.claim(BULK).queueFor(40 * MIB, Rule.SHARE);
        Place later = heap.claim(BULK).queueFor(10 * MIB, Rule.SHARE);

        large.close();

        assertThat(later.granted()).isDone();
        assertThat(heap.heldOf(BULK)).isEqualTo(30 * MIB);
        assertThat(heap.waiting()).isZero();
    }

    @Test
    void neitherAHolderNorSmallWorkWaitsBehindWorkThatWaitsForIt() {
        Heap.Claim holder = holding(BULK, 20);
        heap.claim(BULK).queueFor(40 * MIB, Rule.SHARE);

        assertThat(holder.queueFor(30 * MIB, Rule.SHARE).granted()).isDone();
        assertThat(heap.claim(BULK).queueFor(MIB, Rule.SHARE).granted()).isDone();
    }

    @Test
    void growersThatFillTheirAccountTogetherAllEndAndStayWithinItsBound() {
        int growers = 20;
        CyclicBarrier allHoldSome = new CyclicBarrier(growers);
        AtomicLong peak = new AtomicLong();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            Scheduler onThisHeap = withTheHeap(scheduler);
            scheduler.map(IntStream.range(0, growers).boxed().toList(), growers, number -> {
                try (ReadRoom room = ReadRoom.patientIn(onThisHeap, MERGED_WRITES)) {
                    room.take(2 * MIB);
                    allHoldSome.await();
                    while (room.ownBytes() < 100 * MIB) {
                        room.take(MIB);
                        peak.accumulateAndGet(heap.heldOf(MERGED_WRITES), Math::max);
                    }
                } catch (Exception e) {
                    throw new IllegalStateException(e);
                }
                return number;
            });
        }

        assertThat(peak.get()).isBetween(100 * MIB, 160 * MIB);
        assertThat(heap.heldOf(HeapAccount.ALL)).isZero();
    }

    @Test
    void twoReadersOfOneThreadDoNotWaitForEachOther() {
        ManualClock clock = new ManualClock();
        try (ReadRoom one = ReadRoom.patientIn(withTheHeap(clock), MERGED_WRITES);
                ReadRoom other = ReadRoom.patientIn(withTheHeap(clock), MERGED_WRITES)) {
            one.take(60 * MIB);
            other.take(60 * MIB);
        }

        assertThat(clock.nowNanos).isZero();
    }

    @Test
    void aGrowerBehindALeadThatStandsStillIsRefusedAndLeavesTheQueue() {
        CompletableFuture.runAsync(() -> heap.claim(MERGED_WRITES).queueFor(60 * MIB, Rule.GROWTH))
                .join();
        ManualClock clock = new ManualClock();
        try (ReadRoom room = ReadRoom.patientIn(withTheHeap(clock), MERGED_WRITES)) {
            room.take(40 * MIB);

            assertThat(catchThrowableOfType(NoRoomException.class, () -> room.take(MIB))
                            .code())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }

        assertThat(heap.waiting()).isZero();
        assertThat(heap.heldOf(MERGED_WRITES)).isEqualTo(60 * MIB);
    }

    @Test
    void aCacheHasShrunkBeforeALargePageIsGranted() {
        record Block(int number) implements CacheKey {
            @Override
            public Origin origin() {
                return new Origin() {};
            }
        }
        ManualClock clock = new ManualClock();
        ReadCache cache = new ReadCache(clock, 200 * MIB, heap);
        IntStream.range(0, 200).forEach(number -> cache.put(new Block(number), number, MIB));

        try (ReadRoom page = ReadRoom.ofReader(withTheHeap(clock))) {
            page.take(100 * MIB);

            assertThat(cache.usedBytes()).isLessThan(140 * MIB);
        }
    }

    private Heap.Claim holding(HeapAccount account, long mib) {
        Heap.Claim claim = heap.claim(account);
        claim.set(mib * MIB);
        return claim;
    }

    private Scheduler withTheHeap(Scheduler inner) {
        return new Scheduler() {
            @Override
            public Heap heap() {
                return heap;
            }

            @Override
            public long nowMillis() {
                return inner.nowMillis();
            }

            @Override
            public long nanoTime() {
                return inner.nanoTime();
            }

            @Override
            public RandomGenerator random() {
                return inner.random();
            }

            @Override
            public <T> CompletableFuture<T> fork(Supplier<T> work) {
                return inner.fork(work);
            }

            @Override
            public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
                return inner.awaitDone(future, timeout);
            }
        };
    }
}
