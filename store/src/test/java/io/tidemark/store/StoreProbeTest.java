package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class StoreProbeTest {
    private final MemoryStore memory = new MemoryStore();

    private void probe(BiPredicate<String, byte[]> putIfAbsent) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            StoreProbe.check(
                    new ForwardingStore(memory) {
                        @Override
                        public boolean putIfAbsent(String location, byte[] bytes) {
                            return putIfAbsent.test(location, bytes);
                        }
                    },
                    scheduler);
        }
    }

    @Test
    void aWorkersCheckTakesThreeRequestsAndLeavesNothing() {
        CountingStore counted = new CountingStore(memory);
        try (SystemScheduler scheduler = new SystemScheduler()) {
            StoreProbe.checkAccess(counted, scheduler);
        }
        assertThat(counted.counts().values().stream()
                        .mapToLong(CountingStore.Count::requests)
                        .sum())
                .isEqualTo(3);
        assertThat(memory.list(StoreProbe.FOLDER, 1)).isEmpty();
    }

    @Test
    void refusesAStoreThatIgnoresTheCondition() {
        assertFails(
                ErrorCode.INVALID,
                "several writers",
                () -> probe((key, bytes) -> {
                    memory.put(key, bytes);
                    return true;
                }));
    }

    @Test
    void refusesABucketThatFailsOnlyOneRaceInTwenty() {
        Map<String, Integer> numbers = new HashMap<>();
        ObjectStore bucket = new ForwardingStore(memory) {
            @Override
            public synchronized boolean putIfAbsent(String location, byte[] bytes) {
                numbers.putIfAbsent(location, numbers.size() + 1);
                return memory.putIfAbsent(location, bytes) || numbers.get(location) % 20 == 0;
            }

            @Override
            public String uriOf(String location) {
                return "s3://bucket/" + location;
            }
        };
        try (SystemScheduler scheduler = new SystemScheduler()) {
            assertFails(ErrorCode.INVALID, "several writers", () -> StoreProbe.check(bucket, scheduler));
        }
    }

    @Test
    void refusesAStoreWhoseLosersStillWrite() {
        assertFails(
                ErrorCode.INVALID,
                "replaced",
                () -> probe((key, bytes) -> {
                    memory.put(key, bytes);
                    return false;
                }));
    }

    @Test
    void refusesAMainBucketThatListsOutOfOrderBesideTheLogStore() {
        ObjectStore cluster = new ForwardingStore(memory) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                List<ObjectInfo> found = new ArrayList<>(memory.list(folder, limit));
                if (!folder.startsWith(StoreProbe.FOLDER)) {
                    Collections.reverse(found);
                }
                return found;
            }

            @Override
            public String uriOf(String location) {
                return (location.startsWith(StoreProbe.FOLDER) ? "s3://log/" : "s3://main/") + location;
            }
        };
        try (SystemScheduler scheduler = new SystemScheduler()) {
            assertFails(ErrorCode.INVALID, "s3://main/", () -> StoreProbe.check(cluster, scheduler));
        }
    }

    @Test
    void refusesAStoreThatDropsWrites() {
        assertFails(ErrorCode.INVALID, "missing", () -> probe((key, bytes) -> false));
    }

    @Test
    void refusesAStoreThatListsOutOfOrderOrLate() {
        for (UnaryOperator<List<ObjectInfo>> flaw : List.<UnaryOperator<List<ObjectInfo>>>of(
                all -> all.stream()
                        .sorted(Comparator.comparing(ObjectInfo::location).reversed())
                        .toList(),
                all -> all.subList(0, 1))) {
            ObjectStore flawed = new ForwardingStore(memory) {
                @Override
                public List<ObjectInfo> list(String folder, int limit) {
                    return flaw.apply(memory.list(folder, limit));
                }
            };
            try (SystemScheduler scheduler = new SystemScheduler()) {
                assertFails(ErrorCode.INVALID, "did not list", () -> StoreProbe.check(flawed, scheduler));
            }
        }
    }

    @Test
    void acceptsAWinnerThatMetItsOwnEarlierAttempt() {
        probe((key, bytes) -> {
            memory.putIfAbsent(key, bytes);
            return false;
        });
        assertThat(memory.list("", 9)).isEmpty();
    }

    @Test
    void aFailedDeleteDoesNotKeepANodeFromStarting() {
        ObjectStore undeletable = new ForwardingStore(new MemoryStore()) {
            @Override
            public void delete(List<String> locations) {
                throw ErrorCode.UNAVAILABLE.error("Cannot delete one key");
            }
        };
        try (SystemScheduler threads = new SystemScheduler()) {
            StoreProbe.check(undeletable, threads);
        }
        assertThat(undeletable.list(StoreProbe.FOLDER, 99)).isNotEmpty();
    }
}
