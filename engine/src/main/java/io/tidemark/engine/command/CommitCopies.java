package io.tidemark.engine.command;

import io.tidemark.format.key.KeyDigest;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The copies of each request that reach a sequencer. While one may still commit, no other can say that it failed. Once
 * one has said so, another is let in only if its client has waited since, as that of a new try has.
 */
public final class CommitCopies {

    /** The reply to a copy that was not let in. No commit has this instant. */
    public static final long TURNED_AWAY = 0;

    /** Bounds the memory. Once rejections have been forgotten, any copy from before them costs a second attempt. */
    private static final int MOST_REJECTIONS = 1 << 14;

    /** A copy's client was still waiting after the term of this epoch had begun and had rejected so many copies. */
    public record Awaited(long epoch, long rejections) {}

    private final long epoch;
    private final Map<String, Integer> byRequest = new HashMap<>();
    private final SequencedMap<KeyDigest, Long> lastRejections = new LinkedHashMap<>();
    private final CommitTurns turns = new CommitTurns();
    private long rejections;
    private long lastForgotten;

    CommitCopies(long epoch) {
        this.epoch = epoch;
    }

    /**
     * Empty if the copy may be older than a rejection. Those of other terms are not known here.
     *
     * @param nameOfCopies tells a copy from a new try that brings other parts
     * @param awaited null if the sender makes no claim
     */
    public synchronized Optional<Copy> enter(String requestId, String nameOfCopies, @Nullable Awaited awaited) {
        byte[] name = nameOfCopies.getBytes(StandardCharsets.UTF_8);
        KeyDigest request = KeyDigest.of(name, 0, name.length);
        if (awaited != null
                && (awaited.epoch != epoch
                        || awaited.rejections < lastRejections.getOrDefault(request, lastForgotten))) {
            return Optional.empty();
        }
        byRequest.merge(requestId, 1, Integer::sum);
        return Optional.of(new Copy(requestId, request));
    }

    public CommitTurns turns() {
        return turns;
    }

    /** How many are under way. */
    public synchronized int requests() {
        return byRequest.size();
    }

    /** Another term's count would say nothing of this one's rejections. */
    synchronized long rejectionsIn(long askedEpoch) {
        return askedEpoch == epoch ? rejections : 0;
    }

    private synchronized boolean leave(String requestId, KeyDigest request, boolean rejected) {
        if (rejected) {
            lastRejections.putLast(request, ++rejections);
            if (lastRejections.size() > MOST_REJECTIONS) {
                lastForgotten = lastRejections.pollFirstEntry().getValue();
            }
        }
        return byRequest.computeIfPresent(requestId, (_, copies) -> copies == 1 ? null : copies - 1) == null;
    }

    public final class Copy implements AutoCloseable {
        private final String requestId;
        private final KeyDigest request;
        private boolean left;

        private Copy(String requestId, KeyDigest request) {
            this.request = request;
            this.requestId = requestId;
        }

        public boolean isAlone() {
            synchronized (CommitCopies.this) {
                return byRequest.getOrDefault(requestId, 0) == 1;
            }
        }

        /**
         * Returns whether it was the last.
         *
         * @param rejected its client may hear that the request has failed for good
         */
        public boolean leave(boolean rejected) {
            left = true;
            return CommitCopies.this.leave(requestId, request, rejected);
        }

        @Override
        public void close() {
            if (!left) {
                leave(false);
            }
        }
    }
}
