package io.tidemark.engine.command;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the copies of each request that a sequencer is working on. While one may still commit, no other can say that it failed. */
public final class CommitCopies {
    private final Map<String, Integer> byRequest = new ConcurrentHashMap<>();

    public Copy enter(String requestId) {
        byRequest.merge(requestId, 1, Integer::sum);
        return new Copy(requestId);
    }

    public final class Copy implements AutoCloseable {
        private final String requestId;
        private boolean left;

        private Copy(String requestId) {
            this.requestId = requestId;
        }

        /** Returns whether it was the last. */
        public boolean leave() {
            left = true;
            return byRequest.computeIfPresent(requestId, (_, copies) -> copies == 1 ? null : copies - 1) == null;
        }

        @Override
        public void close() {
            if (!left) {
                leave();
            }
        }
    }
}
