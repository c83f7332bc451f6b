package io.tidemark.store.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A main store and two upload stores, on a clock that only requests and the test move. */
class ClusterHealthTest {
    private final class Shaky extends ForwardingStore {
        private int millis = 5;
        private boolean full;

        Shaky() {
            super(new MemoryStore());
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            pass(millis);
            if (full && kind != RequestKind.STAT) {
                throw ErrorCode.UNAVAILABLE.error("No space left");
            }
            return request.get();
        }
    }

    private long nanos;
    private final Scheduler clock = new Scheduler() {
        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public RandomGenerator random() {
            return ThreadLocalRandom.current();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return CompletableFuture.completedFuture(work.get());
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return future.isDone();
        }
    };
    private final List<Shaky> stores = List.of(new Shaky(), new Shaky(), new Shaky());
    private final List<WatchedStore> watched =
            stores.stream().map(store -> new WatchedStore(store, clock, null)).toList();
    private final StoreHealth health = new ClusterHealth(
            clock,
            watched,
            List.of(watched.subList(1, 3)),
            watched.subList(0, 1),
            name -> watched.get(Integer.parseInt(name)),
            name -> watched.get(Integer.parseInt(name)),
            () -> {});

    @Test
    void aStoreTenTimesSlowerIsPassedOverUntilAProbeFindsItWell() {
        stores.get(1).millis = 50;
        write(1, 3);
        write(2, 3);

        assertThat(Stream.generate(() -> health.choose(() -> "" + clock.random().nextInt(1, 3), List::of))
                        .limit(50))
                .containsOnly("2");
        pass(600_000);
        assertThat(health.shouldPassOver("1"))
                .as("a writer that comes back much later")
                .isTrue();
        assertThat(health.troubles()).isEmpty();

        stores.get(1).millis = 5;
        pass(2000);
        health.shouldPassOver("1");
        assertThat(health.shouldPassOver("1")).isFalse();
    }

    @Test
    void aStoreTwiceAsSlowGetsAQuarterAsManyObjects() {
        stores.get(1).millis = 100;
        stores.get(2).millis = 48;
        write(1, 3);
        write(2, 3);

        assertThat(health.shouldPassOver("1")).isFalse();
        assertThat(Stream.generate(() -> health.choose(() -> "" + clock.random().nextInt(1, 3), List::of))
                        .limit(10_000)
                        .filter("1"::equals)
                        .count())
                .isBetween(1700L, 2300L);
    }

    @Test
    void oneSlowWriteMeansNothingAndNorDoesSlownessEverywhere() {
        write(1, 4);
        write(2, 4);
        stores.get(1).millis = 500;
        write(1, 1);
        assertThat(health.shouldPassOver("1")).isFalse();

        stores.forEach(store -> store.millis = 1500);
        write(1, 5);
        write(2, 5);
        assertThat(List.of("1", "2")).noneMatch(health::shouldPassOver);
        assertThat(health.troubles()).hasSize(2).noneMatch(StoreTrouble::crippling);
    }

    @Test
    void aVitalStoreOutlastsCommitsUntilItIsQuicker() {
        stores.forEach(store -> store.millis = 1500);
        write(0, 100);
        assertThat(health.troubles()).singleElement().matches(trouble -> !trouble.outlastsCommits());

        stores.forEach(store -> store.millis = 3000);
        write(0, 3);
        write(1, 5);
        assertThat(health.troubles()).extracting(StoreTrouble::outlastsCommits).containsExactly(true, false);
        assertThat(health.troubles().get(0).problem()).contains("2999 ms");

        stores.get(0).millis = 1200;
        write(0, 3);
        assertThat(health.troubles()).noneMatch(StoreTrouble::outlastsCommits);
    }

    @Test
    void soDoesOneThatIsSlowOnlyToListTheTopOfALog() {
        stores.get(0).millis = 3000;
        IntStream.range(0, 5).forEach(i -> watched.get(0).list("log/t/", 1000));
        assertThat(health.troubles()).isEmpty();

        IntStream.range(0, 5).forEach(i -> watched.get(0).list("log/t/terms/", 6));
        assertThat(health.troubles()).singleElement().matches(StoreTrouble::outlastsCommits);
    }

    @Test
    void onlyTheSlowestThirdOfBusyStoresIsPassedOverButEveryOneThatFails() {
        List<Shaky> six = Stream.generate(Shaky::new).limit(6).toList();
        List<WatchedStore> uploads =
                six.stream().map(store -> new WatchedStore(store, clock, null)).toList();
        StoreHealth ofSix = new ClusterHealth(
                clock,
                uploads,
                List.of(uploads),
                List.of(),
                name -> uploads.get(Integer.parseInt(name)),
                name -> uploads.get(Integer.parseInt(name)),
                () -> {});
        List<String> names = List.of("0", "1", "2", "3", "4", "5");
        for (int store = 0; store < 6; store++) {
            six.get(store).millis = store < 4 ? 1100 + 100 * store : 5;
            uploads.get(store).put("key", new byte[1]);
        }
        assertThat(names.stream().filter(ofSix::shouldPassOver)).containsExactly("2", "3");

        for (int store = 0; store < 5; store++) {
            six.get(store).full = true;
            uploads.get(store).probe();
        }
        pass(4000);
        ofSix.troubles();
        assertThat(names.stream().filter(ofSix::shouldPassOver)).containsExactly("0", "1", "2", "3", "4");
    }

    @Test
    void aFullStoreAilsThoughItsReadsWorkAndCripplesOnlyIfNoOtherCanStandIn() {
        for (int store : List.of(0, 1)) {
            stores.get(store).full = true;
            assertThatThrownBy(() -> write(store, 1)).hasMessage("No space left");
        }
        assertThat(health.troubles()).as("one failure").isEmpty();
        assertThat(health.shouldPassOver("1")).isTrue();

        pass(4000);
        watched.get(0).stat("key");
        health.troubles();
        assertThat(health.troubles())
                .allMatch(trouble -> trouble.problem().contains("No space left"))
                .extracting(StoreTrouble::crippling)
                .containsExactly(true, false);
        assertThat(health.isQuick(0)).isFalse();

        stores.forEach(store -> store.full = false);
        pass(2000);
        health.troubles();
        assertThat(health.troubles()).isEmpty();
    }

    private void write(int store, int times) {
        IntStream.range(0, times).forEach(i -> watched.get(store).put("key", new byte[1]));
    }

    private void pass(long millis) {
        nanos += millis * 1_000_000;
    }
}
