package io.tidemark.engine.job;

import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.Timeline;
import java.time.Duration;

/** Writes checkpoints off the lock, and deletes the log behind them. */
final class Checkpoints {
    /** A checkpoint's cost grows with the files, so its interval does too. */
    private static final int FILES_PER_SLOT = 100;
    /** The log holds index values, so even a quiet one is trimmed, and sooner if the table erases sooner. */
    private static final long MOST_SECONDS_APART = 3600;

    private static final long LEAST_SECONDS_APART = 5;

    private final Term term;
    private final Timeline timeline;
    private volatile long lastSlot;
    private volatile long lastNanos;

    Checkpoints(Term term, Timeline timeline) {
        this.term = term;
        this.timeline = timeline;
        this.lastNanos = term.scheduler().nanoTime();
    }

    void writeIfDue() {
        if (lastSlot == 0) {
            lastSlot = Math.max(1, timeline.log().latestCheckpointSlot());
        }
        Head head = timeline.known();
        long previous = lastSlot;
        long slots = head.slot() - previous;
        if (slots
                >= Math.max(
                        term.settings().checkpointSlots(),
                        head.state().files().stored().files() / FILES_PER_SLOT)) {
            write(head);
            // The boundary stays one checkpoint behind, so that followers go on reading slots.
            if (previous > 1) {
                timeline.log().trimThrough(previous);
            }
        } else if (term.scheduler().since(lastNanos).compareTo(longestInterval(head)) > 0) {
            replaceLog();
        }
    }

    /** Leaves only a checkpoint of the present. */
    void replaceLog() {
        Head head = timeline.known();
        write(head);
        timeline.log().trimThrough(head.slot());
    }

    private static Duration longestInterval(Head head) {
        return Duration.ofSeconds(
                Math.clamp(head.state().header().retention().eraseSeconds(), LEAST_SECONDS_APART, MOST_SECONDS_APART));
    }

    private void write(Head head) {
        timeline.log().writeCheckpoint(head);
        lastSlot = head.slot();
        lastNanos = term.scheduler().nanoTime();
    }
}
