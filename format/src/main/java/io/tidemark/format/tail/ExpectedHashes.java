package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.format.part.KeysRef;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The hashes of the last few small key sets that were announced, read before anybody waits for them. */
final class ExpectedHashes {
    private static final int MOST_KEYS = 1 << 15;

    private final KeySetReader keySets;
    private final Scheduler scheduler;
    private final Map<KeysRef, CompletableFuture<long[]>> reads = new LinkedHashMap<>();

    ExpectedHashes(KeySetReader keySets, Scheduler scheduler) {
        this.keySets = keySets;
        this.scheduler = scheduler;
    }

    synchronized void expect(KeysRef keys) {
        if (keys.count() <= MOST_KEYS) {
            reads.computeIfAbsent(keys, unused -> scheduler.fork(() -> keySets.hashes(keys)));
            if (reads.size() > TailLoader.MOST_EXPECTED) {
                reads.remove(reads.keySet().iterator().next());
            }
        }
    }

    /** Each read is given out once, so a failed one is not repeated to the next caller. */
    synchronized Optional<CompletableFuture<long[]>> take(KeysRef keys) {
        return Optional.ofNullable(reads.remove(keys));
    }
}
