package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.log.SlotNotes.Note;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reader from taking a lost slot for the log's end. It learns how far the log must reach before the log is read,
 * since in the other order a growing log would look damaged.
 */
public final class LossCheck {
    /** A reader that has seen the end more lately than this can only have missed what was lost as soon as it was written. */
    public static final Duration GAP = Duration.ofSeconds(1);

    /** For what a log can do without: a witness in another store, or the server's own disk. */
    private static final Duration WITNESS_WAIT = Duration.ofMillis(500);

    /** One round of watching a sequencer that is silent, with its waits for the ping and the witness. */
    private static final Duration LONGEST_STEP = Duration.ofSeconds(3);

    private final TableLog log;
    private final Scheduler scheduler;

    /** Reads and takeovers then do without the main store while it is away. */
    private final boolean separateStore;

    private volatile @Nullable Note recalled;
    private volatile OptionalLong lostInstant = OptionalLong.empty();
    private volatile boolean hasWitness;
    private volatile boolean missedWitness;
    private volatile @Nullable Long inStepNanos;
    private volatile @Nullable Long endSeenNanos;

    LossCheck(TableLog log, Scheduler scheduler) {
        this.log = log;
        this.scheduler = scheduler;
        this.separateStore = !log.witness().equals(log.nearWitness());
    }

    public long mustReach() {
        return log.reached().get();
    }

    public void reachAtLeast(long slot) {
        log.reached().accumulateAndGet(slot, Math::max);
    }

    /** Starts to ask all witnesses. Running the result waits for them. */
    public Runnable askBeforeLoading() {
        List<CompletableFuture<?>> witnessed = log.witnesses().stream()
                .<CompletableFuture<?>>map(witness -> scheduler.start(() -> ask(witness)))
                .toList();
        return () -> witnessed.forEach(scheduler::await);
    }

    /** Starts to ask the one in the main store. */
    public CompletableFuture<?> askWitness() {
        return scheduler.start(() -> ask(log.witness()));
    }

    OptionalLong lostInstant() {
        return lostInstant;
    }

    /** What this server had seen before it restarted. Its own disk may hang. */
    public Optional<Note> recall() {
        CompletableFuture<Optional<Note>> reading = scheduler.fork(log::newestNote);
        if (!scheduler.awaitDone(reading, WITNESS_WAIT)
                || !(scheduler.await(reading).orElse(null) instanceof Note note)) {
            return Optional.empty();
        }
        recalled = note;
        reachAtLeast(note.slot());
        return Optional.of(note);
    }

    /** A server that had no such note may have filled the slot again. */
    public static DamagedObjectException notTheNotedSlot(String location) {
        return new DamagedObjectException(
                location,
                "it is not the slot that this server saw there, so commits were lost. Restore the store, or to do without"
                        + " them, stop every node and run `tidemark restored` on it");
    }

    /**
     * Waits for the witness before a takeover. Returns false if it did without, which it does only while {@link #inStep}, and
     * only if the log's store may work while the witness's is away.
     */
    boolean awaitBeforeFencing(CompletableFuture<?> witnessed) {
        if (inStep()
                && separateStore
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

    /** @param startNanos when that search began */
    public void noteEndSeen(long startNanos) {
        endSeenNanos = startNanos;
    }

    public boolean isAfterAGap() {
        return !isWithin(endSeenNanos, GAP);
    }

    /** @param promised what {@link #mustReach} gave before the reading began */
    public void requireReached(long end, long promised, String nextSlot) {
        if (end < promised) {
            if (recalled instanceof Note note && end < note.slot()) {
                lostInstant = OptionalLong.of(note.instant());
            }
            throw new DamagedObjectException(
                    nextSlot,
                    "it is missing, though the log had reached slot " + promised
                            + ". Restore it. To give up its commits, stop every node, and run `tidemark restored STORE --cut-log "
                            + log.tableId() + "`");
        }
    }

    /** Also requires a witness, where the head says that there was one. */
    public void requireReached(Head end, long promised, String nextSlot) {
        requireReached(end.slot(), promised, nextSlot);
        if (missedWitness && Witness.precedes(end)) {
            if (log.witnesses().stream().allMatch(witness -> witness.newest().isEmpty())) {
                throw new DamagedObjectException(
                        log.witness().folder(),
                        "it is missing, so commits after slot " + end.slot()
                                + " may be lost too. Restore it. To do without them, stop every node and run `tidemark restored` on the store");
            }
            missedWitness = false;
        }
    }

    public boolean hasWitness() {
        return hasWitness && !missedWitness;
    }

    public boolean hasSeenAWitness() {
        return hasWitness;
    }

    /** For a sequencer, as {@link #lookAtAll}. */
    public LongSupplier askHighestWitnessed(RequestRepeater repeater) {
        return lookAtAll(repeater, Witness::highest);
    }

    /** For a reader, as {@link #lookAtAll}. Starts to ask, unless it has seen the end lately. */
    public Runnable askIfAfterAGap() {
        if (!isAfterAGap()) {
            return () -> {};
        }
        LongSupplier look = lookAtAll(new RequestRepeater(scheduler, new CompletableFuture<>()), this::ask);
        return () -> {
            var _ = look.getAsLong();
        };
    }

    /**
     * The witness in the log's own store must answer, so an overdue look gets another beside it. One in another store only shows
     * that the log's store has lost every record, and is not waited for long.
     */
    private LongSupplier lookAtAll(RequestRepeater repeater, ToLongFunction<Witness> look) {
        CompletableFuture<Optional<Long>> near = scheduler.fork(() ->
                repeater.firstAnswer(RequestRepeater.OVERDUE, () -> Optional.of(look.applyAsLong(log.nearWitness()))));
        CompletableFuture<Long> far = separateStore
                ? scheduler.fork(() -> look.applyAsLong(log.witness()))
                : CompletableFuture.completedFuture(0L);
        return () -> Math.max(
                scheduler.await(near).orElseThrow(() -> ErrorCode.UNAVAILABLE.error("The sequencer has stopped")),
                scheduler.awaitDone(far, WITNESS_WAIT) && !far.isCompletedExceptionally() ? scheduler.await(far) : 0);
    }

    private long ask(Witness witness) {
        OptionalLong highest = witness.newest();
        highest.ifPresent(this::reachAtLeast);
        if (highest.isPresent()) {
            hasWitness = true;
        } else {
            missedWitness = true;
        }
        return highest.orElse(0);
    }

    public boolean isWithin(@Nullable Long nanos, Duration period) {
        return nanos != null && scheduler.since(nanos).compareTo(period) < 0;
    }
}
