package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.format.part.KeysRef;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The hashes of the last few small key sets that were announced, read before anybody waits for them. */
final class ExpectedHashes {
    private static final int MOST_KEYS = 1 << 15;

    private final Function<KeysRef, long[]> read;
    private final Scheduler scheduler;
    private final Map<KeysRef, CompletableFuture<long[]>> reads = new LinkedHashMap<>();

    ExpectedHashes(Function<KeysRef, long[]> read, Scheduler scheduler) {
        this.read = read;
        this.scheduler = scheduler;
    }

    synchronized void expect(KeysRef keys) {
        if (keys.count() <= MOST_KEYS) {
            reads.computeIfAbsent(keys, unused -> scheduler.fork(() -> read.apply(keys)));
            if (reads.size() > TailLoader.MOST_EXPECTED) {
                reads.remove(reads.keySet().iterator().next());
            }
        }
    }

    synchronized boolean has(KeysRef keys) {
        return reads.containsKey(keys);
    }

    /** Each read is given out once, so a failed one is not repeated to the next caller. */
    synchronized Optional<CompletableFuture<long[]>> take(KeysRef keys) {
        return Optional.ofNullable(reads.remove(keys));
    }
}
