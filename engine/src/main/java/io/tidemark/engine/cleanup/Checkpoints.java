package io.tidemark.engine.cleanup;

import io.tidemark.engine.Settings;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.TableLog.Checkpoint;
import io.tidemark.timeline.log.Timeline;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes checkpoints off the lock, and deletes the log behind them. */
public final class Checkpoints {
    /**
     * The interval grows in step with a larger checkpoint. That bounds the time spent on writing them, and keeps the log
     * after one for long enough that a server can load it and catch up.
     */
    private static final double BYTES_PER_INTERVAL = 4 << 20;
    /** The log holds index values, so even a quiet one is trimmed, and sooner if the table erases sooner. */
    private static final long MOST_SECONDS_APART = 3600;

    private static final long LEAST_SECONDS_APART = 5;

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_SLEEP = Duration.ofMinutes(1);

    private final Term term;
    private final Timeline timeline;
    private volatile @Nullable Checkpoint last;
    private volatile long lastNanos;
    private volatile @Nullable Long sweptNanos;
    private volatile long writtenInstant;

    public Checkpoints(Term term, Timeline timeline) {
        this.term = term;
        this.timeline = timeline;
        this.lastNanos = term.scheduler().nanoTime();
    }

    public void start() {
        term.whenever(
                RoundQueues.Kind.CHORE,
                "Checkpointing table " + term.state().name(),
                this::mayBeDue,
                PAUSE,
                this::writeIfDue);
        // No record comes to a quiet log, so this has its age looked at.
        term.rounds(RoundQueues.Kind.CHORE)
                .repeat(
                        "Timing checkpoints",
                        () -> Collections.min(
                                List.of(longestInterval(timeline.known()).dividedBy(4), LONGEST_SLEEP)),
                        term.changes()::raise);
    }

    private boolean mayBeDue() {
        Checkpoint previous = last;
        Head head = timeline.known();
        return !head.state().header().dropped()
                && (previous == null || head.slot() >= slotOfNext(previous, term.settings()) || isOld(head));
    }

    private boolean isOld(Head head) {
        return term.scheduler().since(lastNanos).compareTo(longestInterval(head)) > 0;
    }

    private void writeIfDue() {
        if (last == null) {
            // Terms may all be shorter than the interval. A wrong clock at worst has the log trimmed early.
            timeline.log()
                    .oldestSlotMillis()
                    .ifPresent(stamp -> lastNanos = term.scheduler().nanoTime()
                            - Duration.ofMillis(Math.clamp(
                                            term.scheduler().nowMillis() - stamp, 0, MOST_SECONDS_APART * 1000))
                                    .toNanos());
            last = timeline.log().latestCheckpoint();
        }
        Checkpoint previous = last;
        Head head = timeline.known();
        if (head.slot() >= slotOfNext(previous, term.settings())) {
            follow(previous);
        } else if (isOld(head)) {
            replaceLog(true);
        }
    }

    /** From then on, the loss of a slot cannot take the table back to before this instant. */
    public void cover(long instant) {
        if (writtenInstant < instant) {
            Checkpoint previous = timeline.log().latestCheckpoint();
            Head head = timeline.known();
            if (previous.slot() < head.slot()) {
                follow(previous);
            } else if (previous.slot() == head.slot()) {
                // That it is listed does not show that it can be read.
                write(head);
            }
        }
    }

    private void follow(Checkpoint previous) {
        Head head = term.sequencer().cut();
        write(head);
        // The trim stays one checkpoint behind, so that followers go on reading slots.
        if (previous.slot() > 1) {
            // What earlier trims have left is rare and slow to list, but must be erased too.
            if (!isSweepDue(head)) {
                timeline.log().trimFromBoundaryThrough(previous.slot());
            } else {
                sweptNanos = term.scheduler().nanoTime();
                timeline.log().trimThrough(previous.slot());
            }
        }
    }

    private boolean isSweepDue(Head head) {
        return !(sweptNanos instanceof Long swept)
                || term.scheduler().since(swept).compareTo(longestInterval(head)) >= 0;
    }

    static long slotOfNext(Checkpoint previous, Settings settings) {
        return previous.slot()
                + (long) (settings.checkpointSlots() * Math.max(1, previous.bytes() / BYTES_PER_INTERVAL));
    }

    /**
     * Leaves only a checkpoint of the present.
     *
     * @param erasing also looks for stray pages, however many there are to list
     */
    public void replaceLog(boolean erasing) {
        Head head = term.sequencer().cut();
        write(head);
        if (erasing || isSweepDue(head)) {
            sweptNanos = term.scheduler().nanoTime();
            timeline.log().trimThrough(head.slot());
        } else {
            timeline.log().trimQuicklyThrough(head.slot());
        }
    }

    private static Duration longestInterval(Head head) {
        return Duration.ofSeconds(
                Math.clamp(head.state().header().retention().eraseSeconds(), LEAST_SECONDS_APART, MOST_SECONDS_APART));
    }

    private void write(Head head) {
        // Slices shrink faster than the interval, so that a low setting divides even a tiny table.
        double slots = (double) term.settings().checkpointSlots();
        last = timeline.log()
                .writeCheckpoint(head, (int) Math.min(slots * slots, TableLog.SLICE_ENTRIES), term.scheduler());
        writtenInstant = head.state().instant();
        lastNanos = term.scheduler().nanoTime();
    }
}
