package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reader from taking a lost slot for the log's end. It learns how far the log must reach before the log is read,
 * since in the other order a growing log would look damaged.
 */
final class LossCheck {
    /** A reader that has seen the end more lately than this can only have missed what was lost as soon as it was written. */
    static final Duration GAP = Duration.ofSeconds(1);

    /** Reads go on while the witness's store is away. */
    private static final Duration WITNESS_WAIT = Duration.ofMillis(500);

    /** Longer than the silence before a takeover, so that the long listing falls into that wait. */
    private static final Duration LISTING_INTERVAL = Duration.ofSeconds(3);

    /** One round of watching a sequencer that is silent, with its waits for the ping and the witness. */
    private static final Duration LONGEST_STEP = Duration.ofSeconds(3);

    private final TableLog log;
    private final Scheduler scheduler;

    /** With a separate log store, commits are acknowledged before their witness, and reads do without the main store. */
    private final boolean witnessedAtOnce;

    private final AtomicLong mustReach = new AtomicLong();
    private volatile @Nullable Long endSeenNanos;
    private volatile @Nullable Long listedNanos;
    private volatile @Nullable Long inStepNanos;

    LossCheck(TableLog log, Scheduler scheduler) {
        this.log = log;
        this.scheduler = scheduler;
        this.witnessedAtOnce = log.witness().sharesStoreWith(TableLog.FOLDER);
    }

    long mustReach() {
        return mustReach.get();
    }

    void beforeLoading() {
        CompletableFuture<?> witnessed = scheduler.start(this::askWitness);
        CompletableFuture<?> trimmed = scheduler.start(() -> log.distrustCheckpointedSlots(Long.MAX_VALUE));
        listSlots();
        scheduler.await(trimmed);
        scheduler.await(witnessed);
    }

    /**
     * The listing also finds a hole among slots that have no witness. Returns false if it did without the witness, which it
     * does only while {@link #inStep}, and only if the log's store may work while the witness's is away.
     */
    boolean beforeFencing() {
        long startNanos = scheduler.nanoTime();
        CompletableFuture<?> witnessed = scheduler.start(this::askWitness);
        if (!isWithin(listedNanos, LISTING_INTERVAL)) {
            listSlots();
            listedNanos = startNanos;
        }
        if (inStep()
                && !witnessedAtOnce
                && (!scheduler.awaitDone(witnessed, WITNESS_WAIT) || witnessed.isCompletedExceptionally())) {
            return false;
        }
        scheduler.await(witnessed);
        return true;
    }

    /**
     * Whether this reader has followed the log with no pause since a sequencer or the witness told it of the end. It can then
     * only have missed what was lost as soon as it was written.
     */
    boolean inStep() {
        return isWithin(inStepNanos, LONGEST_STEP);
    }

    void noteInStep() {
        inStepNanos = scheduler.nanoTime();
    }

    void beforeReading(Head known) {
        if (isWithin(endSeenNanos, GAP)) {
            return;
        }
        CompletableFuture<?> witnessed = scheduler.start(this::askWitness);
        // The log of a resting table is all but empty, and no sequencer tells of its end.
        boolean resting = known.state().leader().asleep();
        CompletableFuture<?> listed =
                resting ? scheduler.start(this::listSlots) : CompletableFuture.completedFuture(true);
        log.distrustCheckpointedSlots(known.slot());
        scheduler.await(listed);
        scheduler.awaitDone(witnessed, WITNESS_WAIT);
    }

    /**
     * Starts to ask whether a slot that was just found absent has a witness. Running the result waits for the answer. If it
     * has, it was lost or has been written since, and only reading it again tells which.
     */
    Runnable askAboutAbsent(long slot) {
        if (!witnessedAtOnce) {
            return () -> {};
        }
        Runnable ask = () -> {
            if (log.witness().has(slot)) {
                mustReach.accumulateAndGet(slot, Math::max);
            }
        };
        if (log.witness().isNear()) {
            return ask;
        }
        CompletableFuture<?> asked = scheduler.start(ask);
        return () -> scheduler.await(asked);
    }

    /** @param promised what {@link #mustReach} gave before the reading began */
    void requireReached(Head end, long promised) {
        if (end.slot() < promised) {
            throw new DamagedObjectException(
                    log.slot(end.slot() + 1),
                    "it is missing, though the log had reached slot " + promised
                            + ". Restore it. To give up its commits, stop every node and delete the later slots and "
                            + log.witness().folder());
        }
    }

    /** For a sequencer that has not written this slot's witness. If the log had come so far, the slot is not its own. */
    boolean hadReached(long slot) {
        CompletableFuture<Long> witnessed = scheduler.fork(log.witness()::highest);
        return log.exists(slot + 1)
                || (scheduler.awaitDone(witnessed, WITNESS_WAIT)
                        && !witnessed.isCompletedExceptionally()
                        && scheduler.await(witnessed) >= slot);
    }

    void sawTheEnd(long startNanos) {
        endSeenNanos = startNanos;
    }

    private void askWitness() {
        mustReach.accumulateAndGet(log.witness().highest(), Math::max);
    }

    private void listSlots() {
        mustReach.accumulateAndGet(log.highestListedSlot(), Math::max);
    }

    private boolean isWithin(@Nullable Long nanos, Duration period) {
        return nanos != null && scheduler.since(nanos).compareTo(period) < 0;
    }
}
