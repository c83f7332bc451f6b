package io.tidemark.format.tail;

import io.tidemark.core.FifoMap;
import io.tidemark.core.Scheduler;
import io.tidemark.format.part.KeysRef;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The hashes of the last few small key sets that were announced, read before anybody waits for them. */
final class ExpectedHashes {
    private static final int MOST_KEYS = 1 << 15;

    private final Function<KeysRef, long[]> read;
    private final Scheduler scheduler;
    private final FifoMap<KeysRef, CompletableFuture<long[]>> reads = new FifoMap<>(TailLoader.MOST_EXPECTED);

    ExpectedHashes(Function<KeysRef, long[]> read, Scheduler scheduler) {
        this.read = read;
        this.scheduler = scheduler;
    }

    void expect(KeysRef keys) {
        expect(keys, read);
    }

    synchronized void expect(KeysRef keys, Function<KeysRef, long[]> source) {
        if (keys.count() <= MOST_KEYS && !has(keys)) {
            reads.put(keys, scheduler.forAll(() -> scheduler.fork(() -> source.apply(keys))));
        }
    }

    synchronized boolean has(KeysRef keys) {
        return reads.get(keys) != null;
    }

    /** Each read is given out once, so a failed one is not repeated to the next caller. */
    synchronized Optional<CompletableFuture<long[]>> take(KeysRef keys) {
        return Optional.ofNullable(reads.remove(keys));
    }
}
