package io.tidemark.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.AsyncLookupFunction;
import org.junit.jupiter.api.Test;

class BatcherTest {
    private final BlockingQueue<Set<Integer>> requests = new LinkedBlockingQueue<>();
    private final Semaphore serverAnswers = new Semaphore(0);

    @Test
    void keysThatWaitShareOneRequestInWhichEachComesOnce() throws Exception {
        assertThat(firstRequestFor(IntStream.range(0, 15).map(n -> n / 3), 1)).isEqualTo(5);
    }

    @Test
    void manyKeysAreSharedAmongSeveralRequests() throws Exception {
        assertThat(firstRequestFor(IntStream.range(0, 1000), 1)).isBetween(100, 150);
    }

    @Test
    void soAreAsManyAsFlinkLetsWaitByDefault() throws Exception {
        assertThat(firstRequestFor(IntStream.range(0, 100), 1)).isEqualTo(Batcher.SMALLEST_SHARE);
    }

    @Test
    void aRequestHasLimitedKeys() throws Exception {
        assertThat(firstRequestFor(IntStream.range(0, 2 * Batcher.SHARES * Batcher.MOST_KEYS), 1))
                .isEqualTo(Batcher.MOST_KEYS);
    }

    @Test
    void aRequestHasLimitedText() throws Exception {
        assertThat(firstRequestFor(IntStream.range(0, 5), Batcher.MOST_CHARACTERS / 2))
                .isEqualTo(2);
    }

    @Test
    void aFailureReachesItsKeysAndEndsNoThread() {
        try (Batcher<Integer, Integer> batcher = new Batcher<>(
                keys -> {
                    throw new IllegalStateException("away");
                },
                key -> 1)) {
            for (int i = 0; i <= Batcher.BATCHES_AT_ONCE; i++) {
                assertThatThrownBy(() -> batcher.find(1).get(1, TimeUnit.MINUTES))
                        .hasRootCauseMessage("away");
            }
        }
    }

    @Test
    void flinkNeverTakesTwoResultsAtOnce() {
        Semaphore serializer = new Semaphore(1);
        try (Batcher<Integer, Collection<RowData>> batcher =
                new Batcher<>(keys -> Map.of(1, List.of()), key -> Batcher.MOST_CHARACTERS)) {
            AsyncLookupFunction function = new AsyncLookupFunction() {
                @Override
                public CompletableFuture<Collection<RowData>> asyncLookup(RowData key) {
                    return batcher.find(1);
                }
            };
            List<CompletableFuture<Boolean>> alone = new ArrayList<>();
            for (int i = 0; i < 2000; i++) {
                CompletableFuture<Collection<RowData>> result = new CompletableFuture<>();
                alone.add(result.thenApply(rows -> {
                    boolean free = serializer.tryAcquire();
                    Thread.yield();
                    serializer.release();
                    return free;
                }));
                function.eval(result, 1);
            }
            assertThat(alone.stream().filter(one -> !one.join()).count()).isZero();
        }
    }

    /** Returns the size of the first request for keys that arrive while every thread is busy. */
    private int firstRequestFor(IntStream numbers, int characters) throws InterruptedException {
        try (Batcher<Integer, Integer> batcher = new Batcher<>(this::negate, key -> characters)) {
            for (int i = 0; i < Batcher.BATCHES_AT_ONCE; i++) {
                var unused = batcher.find(i);
                requests.take();
            }
            List<Integer> keys = numbers.boxed().toList();
            List<CompletableFuture<Integer>> answers =
                    keys.stream().map(batcher::find).toList();
            serverAnswers.release();
            int size = requests.take().size();
            serverAnswers.release(Batcher.BATCHES_AT_ONCE + keys.size());
            assertThat(answers.stream().map(answer -> -answer.join()).toList()).isEqualTo(keys);
            return size;
        }
    }

    private Map<Integer, Integer> negate(Set<Integer> keys) {
        requests.add(keys);
        serverAnswers.acquireUninterruptibly();
        return keys.stream().collect(Collectors.toMap(key -> key, key -> -key));
    }
}
