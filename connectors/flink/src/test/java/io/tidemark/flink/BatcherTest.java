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
    private final CompletableFuture<Boolean> serverAnswers = new CompletableFuture<>();

    @Test
    void keysThatWaitShareOneRequestInWhichEachComesOnce() throws Exception {
        assertThat(requestsFor(IntStream.range(0, 1000).map(n -> n % 100), 1)).containsExactly(100);
    }

    @Test
    void aRequestHasLimitedKeys() throws Exception {
        assertThat(requestsFor(IntStream.rangeClosed(0, Batcher.MOST_KEYS), 1))
                .containsExactlyInAnyOrder(Batcher.MOST_KEYS, 1);
    }

    @Test
    void aRequestHasLimitedText() throws Exception {
        assertThat(requestsFor(IntStream.range(0, 5), Batcher.MOST_CHARACTERS / 2))
                .containsExactlyInAnyOrder(2, 2, 1);
    }

    @Test
    void aFailureReachesItsKeysAndEndsNoThread() {
        serverAnswers.completeExceptionally(new IllegalStateException("away"));
        try (Batcher<Integer, Integer> batcher = new Batcher<>(this::negate, key -> 1)) {
            for (int i = 0; i <= Batcher.BATCHES_AT_ONCE; i++) {
                assertThatThrownBy(() -> batcher.find(1).get(1, TimeUnit.MINUTES))
                        .hasRootCauseMessage("away");
            }
        }
    }

    @Test
    void flinkNeverTakesTwoResultsAtOnce() {
        serverAnswers.complete(true);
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

    /** Returns the sizes of the requests for keys that arrive while every thread is busy. */
    private List<Integer> requestsFor(IntStream numbers, int characters) throws InterruptedException {
        try (Batcher<Integer, Integer> batcher = new Batcher<>(this::negate, key -> characters)) {
            for (int i = 0; i < Batcher.BATCHES_AT_ONCE; i++) {
                var unused = batcher.find(i);
                requests.take();
            }
            List<Integer> keys = numbers.boxed().toList();
            List<CompletableFuture<Integer>> answers =
                    keys.stream().map(batcher::find).toList();
            serverAnswers.complete(true);
            assertThat(answers.stream().map(answer -> -answer.join()).toList()).isEqualTo(keys);
            return requests.stream().map(Set::size).toList();
        }
    }

    private Map<Integer, Integer> negate(Set<Integer> keys) {
        requests.add(keys);
        serverAnswers.join();
        return keys.stream().collect(Collectors.toMap(key -> key, key -> -key));
    }
}
