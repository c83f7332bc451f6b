package io.tidemark.flink;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers single keys by asking for all that are waiting at once. Flink limits how many wait. */
final class Batcher<K, V> implements AutoCloseable {
    /** A server reads few blocks of one lookup at a time, so a slow store needs many. */
    static final int BATCHES_AT_ONCE = 16;

    static final int MOST_KEYS = 1024;

    /** Far enough below a lookup's limit for the last key, and for escapes. */
    static final int MOST_CHARACTERS = 1 << 20;

    /** Keys come in bursts, and a request for only the first of one would be wasted. */
    private static final long GATHER_NANOS = 200_000;

    private record Waiting<K, V>(K key, CompletableFuture<V> answer) {}

    private final BlockingQueue<Waiting<K, V>> queue = new LinkedBlockingQueue<>();
    private final Function<Set<K>, Map<K, V>> finder;
    private final Function<K, Integer> characters;
    private final Object callbacks = new Object();
    private final ExecutorService threads =
            Executors.newFixedThreadPool(BATCHES_AT_ONCE, work -> new Thread(work, "tidemark-lookup"));

    private final Thread task = Thread.currentThread();
    private final AtomicReference<@Nullable Throwable> unheard = new AtomicReference<>();

    /** @param finder gives a value for each key */
    Batcher(Function<Set<K>, Map<K, V>> finder, Function<K, Integer> characters) {
        this.finder = finder;
        this.characters = characters;
        for (int i = 0; i < BATCHES_AT_ONCE; i++) {
            threads.execute(this::serve);
        }
    }

    /** Throws a failure that Flink could not be told of. */
    void requireNoFailure() {
        Throwable failure = unheard.get();
        if (failure != null) {
            throw new IllegalStateException("A lookup has failed: " + failure.getMessage(), failure);
        }
    }

    CompletableFuture<V> find(K key) {
        CompletableFuture<V> answer = new SerialFuture<>(callbacks, this::failTask);
        queue.add(new Waiting<>(key, answer));
        return answer;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** A task that gets no further key would otherwise wait out its time limit for this one. */
    private void failTask(Throwable failure) {
        if (!threads.isShutdown() && unheard.compareAndSet(null, failure)) {
            task.interrupt();
        }
    }

    private void serve() {
        try {
            while (!threads.isShutdown()) {
                answer(gather());
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** One thread at a time, or the idle ones would split a burst among them. */
    private synchronized List<Waiting<K, V>> gather() throws InterruptedException {
        List<Waiting<K, V>> batch = new ArrayList<>();
        Waiting<K, V> next = queue.take();
        long size = 0;
        while (next != null) {
            batch.add(next);
            size += characters.apply(next.key());
            next = batch.size() < MOST_KEYS && size < MOST_CHARACTERS
                    ? queue.poll(GATHER_NANOS, TimeUnit.NANOSECONDS)
                    : null;
        }
        return batch;
    }

    private void answer(List<Waiting<K, V>> batch) {
        try {
            Map<K, V> found = finder.apply(batch.stream().map(Waiting::key).collect(Collectors.toSet()));
            batch.forEach(waiting -> waiting.answer().complete(Objects.requireNonNull(found.get(waiting.key()))));
        } catch (RuntimeException | Error failure) {
            batch.forEach(waiting -> waiting.answer().completeExceptionally(failure));
        }
    }
}
