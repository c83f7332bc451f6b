package io.tidemark.engine.command;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the copies of a large commit one at a time, so that a repeat finds the running copy's outcome and does none of its work.
 * To {@link CommitCopies}, a copy that waits here is only late.
 */
public final class CommitTurns {
    /** The copies of one request. */
    private static final class Line {
        CompletableFuture<?> lastEnd = CompletableFuture.completedFuture(true);
        int copies;
        int withdrawn;
    }

    private final Map<String, Line> lines = new HashMap<>();

    /** Returns when the earlier copies have ended. */
    public Turn await(Scheduler scheduler, String requestId, Duration longest) {
        Turn turn = join(requestId);
        boolean given = false;
        try {
            given = scheduler.awaitDone(turn.earlier, longest);
        } finally {
            if (!given) {
                turn.close();
            }
        }
        if (!given) {
            throw ErrorCode.UNAVAILABLE.error("Another copy of the request is still running. Repeat the request.");
        }
        return turn;
    }

    private synchronized Turn join(String requestId) {
        Line line = lines.computeIfAbsent(requestId, _ -> new Line());
        Turn turn = new Turn(requestId, line, line.lastEnd);
        line.copies++;
        line.lastEnd = CompletableFuture.allOf(line.lastEnd, turn.ended);
        return turn;
    }

    /** The caller of one copy has left. */
    synchronized void withdraw(String requestId) {
        if (lines.get(requestId) instanceof Line line) {
            line.withdrawn = Math.min(line.copies, line.withdrawn + 1);
        }
    }

    /** False once the callers of all the request's copies have left. */
    public synchronized boolean isWanted(String requestId) {
        return !(lines.get(requestId) instanceof Line line) || line.withdrawn < line.copies;
    }

    public final class Turn implements AutoCloseable {
        private final String requestId;
        private final Line line;
        private final CompletableFuture<?> earlier;
        private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

        private Turn(String requestId, Line line, CompletableFuture<?> earlier) {
            this.requestId = requestId;
            this.line = line;
            this.earlier = earlier;
        }

        /** It is not known whose caller has left, so in doubt the copies that remain are wanted. */
        @Override
        public void close() {
            synchronized (CommitTurns.this) {
                line.withdrawn = Math.max(0, line.withdrawn - 1);
                if (--line.copies == 0) {
                    lines.remove(requestId);
                }
            }
            ended.complete(true);
        }
    }
}
