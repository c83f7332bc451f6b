package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.DelayedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.HedgedStore;
import io.tidemark.store.wrapper.RequestKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WrappersTest extends StoreContract {
    @Override
    ObjectStore open(Path folder) {
        ObjectStore slow = new DelayedStore(new MemoryStore(), scheduler, Duration.ofMillis(1), Duration.ofMillis(9));
        return new HedgedStore(new CountingStore(slow), scheduler);
    }

    @Test
    void aListingAnswersForANameThatAStalledPutHasLocked() {
        CompletableFuture<Boolean> unlocked = new CompletableFuture<>();
        ObjectStore objects = new MemoryStore();
        IntStream.of(19, 20, 22).forEach(slot -> objects.put("log/t/slots/" + slot, bytes(1)));
        ObjectStore hedged = new HedgedStore(
                new ForwardingStore(objects) {
                    @Override
                    public Capabilities capabilitiesOf(String location) {
                        return Capabilities.MEMORY.lockingNames();
                    }

                    @Override
                    protected ObjectStore holder(String location) {
                        assertThat(scheduler.awaitDone(unlocked, Duration.ofSeconds(30)))
                                .isTrue();
                        return inner;
                    }
                },
                scheduler);
        CompletableFuture<byte[]> present = scheduler.fork(() -> hedged.get("log/t/slots/20"));

        assertThat(hedged.stat("log/t/slots/21")).isEmpty();
        assertThatThrownBy(() -> hedged.get("log/t/slots/23")).isInstanceOf(MissingObjectException.class);

        unlocked.complete(true);
        assertThat(scheduler.await(present)).isEqualTo(bytes(1));
    }

    @Test
    void countsRequestsAndBytesByKind() {
        CountingStore counting = new CountingStore(new MemoryStore());
        counting.put("a", bytes(10));
        counting.get("a");
        counting.read(new Slice("a", 1, 4));
        assertThatThrownBy(() -> counting.get("absent")).isInstanceOf(MissingObjectException.class);
        assertThatThrownBy(() -> counting.read(new Slice("a", 9, 4))).isInstanceOf(DamagedObjectException.class);
        assertThat(counting.counts())
                .containsEntry(RequestKind.PUT, new CountingStore.Count(1, 10, 0))
                .containsEntry(RequestKind.GET, new CountingStore.Count(2, 10, 0))
                .containsEntry(RequestKind.READ, new CountingStore.Count(2, 4, 1))
                .containsEntry(RequestKind.LIST, new CountingStore.Count(0, 0, 0));
    }

    @Test
    void aHedgeAnswersWhileTheFirstReadHangs() {
        AtomicInteger attempts = new AtomicInteger();
        ObjectStore hangsOnce = hanging(RequestKind.READ, 1, attempts);
        hangsOnce.put("a", bytes(9));
        assertThat(new HedgedStore(hangsOnce, scheduler).read(new Slice("a", 0, 9)))
                .isEqualTo(bytes(9));
        assertThat(attempts).hasValue(2);
    }

    @Test
    void aSlotOfALogIsAskedForAgainWhileItsHedgeHangsToo() {
        ObjectStore hangsTwice = hanging(RequestKind.GET, 2, new AtomicInteger());
        hangsTwice.put("log/t/slots/1", bytes(9));
        assertThat(new HedgedStore(hangsTwice, scheduler).get("log/t/slots/1")).isEqualTo(bytes(9));
    }

    @Test
    void aListingOfALogOrOfTheCatalogIsSentAgainWhileItHangs() {
        for (String folder : List.of("witness/t/", "log/t/checkpoints/", "catalog/@panel/", "nodes/")) {
            AtomicInteger attempts = new AtomicInteger();
            ObjectStore hangsOnce = hanging(RequestKind.LIST, 1, attempts);
            hangsOnce.put(folder + "1", bytes(9));
            assertThat(new HedgedStore(hangsOnce, scheduler).list(folder, 1)).hasSize(1);
            assertThat(attempts).hasValueGreaterThan(1);
        }
    }

    @Test
    void aStoreThatIsSwampedGetsFewHedges() {
        AtomicInteger requests = new AtomicInteger();
        ObjectStore slow = new ForwardingStore(new MemoryStore()) {
            @Override
            protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                requests.incrementAndGet();
                scheduler.sleep(Duration.ofSeconds(3));
                return request.get();
            }
        };
        HedgedStore hedged = new HedgedStore(slow, scheduler);
        scheduler.map(Collections.nCopies(600, "a"), 600, hedged::stat);
        assertThat(requests).hasValueLessThan(900);
    }

    @Test
    void delaysHaveTheStatedMedianAndP99() {
        List<Long> millis = new ArrayList<>();
        Random seeded = new Random(1);
        ObjectStore delayed = DelayedStore.likeS3(new MemoryStore(), new Scheduler() {
            @Override
            public long nowMillis() {
                return 0;
            }

            @Override
            public long nanoTime() {
                return 0;
            }

            @Override
            public RandomGenerator random() {
                return seeded;
            }

            @Override
            public <T> CompletableFuture<T> fork(Supplier<T> work) {
                return CompletableFuture.completedFuture(work.get());
            }

            @Override
            public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
                millis.add(timeout.toMillis());
                return false;
            }
        });
        IntStream.range(0, 100_000).forEach(i -> delayed.stat("a"));
        Collections.sort(millis);
        assertThat(millis.get(50_000)).isBetween(29L, 31L);
        assertThat(millis.get(99_000)).isBetween(145L, 155L);
    }

    /** A store whose first requests of one kind never answer. */
    private ObjectStore hanging(RequestKind hangingKind, int times, AtomicInteger attempts) {
        return new ForwardingStore(new MemoryStore()) {
            @Override
            protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                if (kind == hangingKind && attempts.incrementAndGet() <= times) {
                    scheduler.sleep(Duration.ofMinutes(1));
                    throw new AssertionError("no hedge answered");
                }
                return request.get();
            }
        };
    }
}
