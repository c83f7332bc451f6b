package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.timeline.log.SlotNotes.Note;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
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

    /** After that, a log that has a witness is read beside its listing. */
    private static final Duration LISTING_WAIT = Duration.ofSeconds(2);

    private final TableLog log;
    private final Scheduler scheduler;

    /** Reads and takeovers then do without the main store while it is away. */
    private final boolean separateStore;

    private volatile @Nullable Note recalled;
    private volatile OptionalLong lostInstant = OptionalLong.empty();
    private volatile boolean hasWitness;
    private volatile boolean missedWitness;
    private volatile CompletableFuture<?> overdueListing = CompletableFuture.completedFuture(true);
    private volatile @Nullable Long endSeenNanos;
    private volatile @Nullable Long listedNanos;
    private volatile @Nullable Long inStepNanos;

    LossCheck(TableLog log, Scheduler scheduler) {
        this.log = log;
        this.scheduler = scheduler;
        this.separateStore = !log.witness().equals(log.nearWitness());
    }

    long mustReach() {
        return log.reached().get();
    }

    void beforeLoading() {
        List<CompletableFuture<?>> witnessed = log.witnesses().stream()
                .<CompletableFuture<?>>map(witness -> scheduler.start(() -> ask(witness)))
                .toList();
        CompletableFuture<?> trimmed = scheduler.start(() -> log.distrustCheckpointedSlots(Long.MAX_VALUE));
        CompletableFuture<?> noted = scheduler.start(this::recall);
        listSlotsAfter(Head.START);
        scheduler.await(trimmed);
        witnessed.forEach(scheduler::await);
        scheduler.await(noted);
    }

    OptionalLong lostInstant() {
        return lostInstant;
    }

    /** A server that had no such note may have filled the slot again. This server's own disk may hang. */
    private void recall() {
        CompletableFuture<Optional<Note>> reading = scheduler.fork(log::newestNote);
        if (!scheduler.awaitDone(reading, WITNESS_WAIT)
                || !(scheduler.await(reading).orElse(null) instanceof Note note)) {
            return;
        }
        recalled = note;
        reachAtLeast(note.slot());
        if (log.tokenOf(note.slot())
                        .filter(token -> !token.equals(note.token()))
                        .isPresent()
                && log.trusts(note.slot())) {
            throw new DamagedObjectException(
                    log.slot(note.slot()),
                    "it is not the slot that this server saw there, so commits were lost. Restore the store, or to do without"
                            + " them, stop every node and run `tidemark restored` on it");
        }
    }

    /**
     * The listing also finds a hole among slots that have no witness. Returns false if it did without the witness, which it
     * does only while {@link #inStep}, and only if the log's store may work while the witness's is away.
     */
    boolean beforeFencing(Head known) {
        long startNanos = scheduler.nanoTime();
        CompletableFuture<?> witnessed = scheduler.start(this::askWitness);
        if (!isWithin(listedNanos, LISTING_INTERVAL)) {
            listSlotsAfter(known);
            listedNanos = startNanos;
        }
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

    void beforeReading(Head known) {
        if (isWithin(endSeenNanos, GAP)) {
            return;
        }
        CompletableFuture<?> witnessed = scheduler.start(this::askWitness);
        // The log of a resting table is all but empty, and no sequencer tells of its end.
        boolean resting = known.state().leader().asleep();
        CompletableFuture<?> listed =
                resting ? scheduler.start(() -> listSlotsAfter(known)) : CompletableFuture.completedFuture(true);
        log.distrustCheckpointedSlots(known.slot());
        scheduler.await(listed);
        scheduler.awaitDone(witnessed, WITNESS_WAIT);
    }

    /**
     * Starts to ask whether a slot that was just found absent has a witness. Running the result waits for the answer. If it
     * has, it was lost or has been written since, and only reading it again tells which.
     */
    Runnable askAboutAbsent(long slot) {
        return lookFor(slot, () -> log.nearWitness().has(slot));
    }

    /** The same for its copy, which alone may hold a commit that a read has shown. Only a trim deletes that, so check the boundary afterwards. */
    Runnable askAboutCopy(long slot) {
        return lookFor(slot, () -> log.copies().has(slot));
    }

    /**
     * Starts to ask whether the batches after a slot came from the log's own store, and no blank one. Running the result throws
     * if they did not.
     */
    Runnable askAboutClaim(long slot, List<byte[]> batches) {
        if (!log.stores().logsMayBeBlank()) {
            return () -> {};
        }
        CompletableFuture<?> asked = scheduler.start(() -> {
            requireClaim();
            if (!batches.isEmpty() && log.mayBeSwapped()) {
                requireStillThere(slot + batches.size(), batches.getLast());
            }
        });
        return () -> scheduler.await(asked);
    }

    /** Each batch names the one before it, so the last speaks for all. */
    private void requireStillThere(long slot, byte[] batch) {
        if (log.read(slot).filter(stored -> Arrays.equals(stored, batch)).isEmpty() && log.trusts(slot)) {
            throw WatchedStore.unclaimed("of the logs");
        }
    }

    private void requireClaim() {
        if (!log.stores().logsAreClaimed()) {
            throw WatchedStore.unclaimed("of the logs");
        }
    }

    /** A sequencer may have put it into a blank store before it noticed. */
    private void reachIfClaimed(long slot) {
        if (slot > mustReach()) {
            requireClaim();
            reachAtLeast(slot);
        }
    }

    private Runnable lookFor(long slot, BooleanSupplier sign) {
        Runnable ask = () -> {
            if (sign.getAsBoolean()) {
                reachIfClaimed(slot);
            }
        };
        if (log.nearWitness().isNear()) {
            return ask;
        }
        CompletableFuture<?> asked = scheduler.start(ask);
        return () -> scheduler.await(asked);
    }

    /** @param promised what {@link #mustReach} gave before the reading began */
    void requireReached(Head end, long promised) {
        if (end.slot() < promised) {
            if (recalled instanceof Note note && end.slot() < note.slot()) {
                lostInstant = OptionalLong.of(note.instant());
            }
            throw new DamagedObjectException(
                    log.slot(end.slot() + 1),
                    "it is missing, though the log had reached slot " + promised
                            + ". Restore it. To give up its commits, stop every node, delete the later slots and "
                            + log.witnesses().stream().map(Witness::folder).collect(Collectors.joining(" and "))
                            + ", and run `tidemark restored` on the store");
        }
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

    boolean hasWitness() {
        return hasWitness && !missedWitness;
    }

    /** For a sequencer that has not written this slot's witness. If the log had come so far, the slot is not its own. */
    boolean hadReached(long slot) {
        CompletableFuture<Long> witnessed = scheduler.fork(log.witness()::highest);
        CompletableFuture<Long> near =
                separateStore ? scheduler.fork(log.nearWitness()::highest) : CompletableFuture.completedFuture(0L);
        return log.exists(slot + 1)
                || scheduler.await(near) >= slot
                || (scheduler.awaitDone(witnessed, WITNESS_WAIT)
                        && !witnessed.isCompletedExceptionally()
                        && scheduler.await(witnessed) >= slot);
    }

    void sawTheEnd(long startNanos) {
        endSeenNanos = startNanos;
    }

    private void askWitness() {
        ask(log.witness());
    }

    private void ask(Witness witness) {
        OptionalLong highest = witness.newest();
        highest.ifPresent(this::reachAtLeast);
        if (highest.isPresent()) {
            hasWitness = true;
        } else {
            missedWitness = true;
        }
    }

    /** A listing can take minutes where nothing else does, and only a log with no witness depends on it. */
    private void listSlotsAfter(Head known) {
        if (hasWitness && !overdueListing.isDone()) {
            return;
        }
        CompletableFuture<?> listing = scheduler.start(() ->
                reachIfClaimed(log.highestSlotAfter(known.slot() > 0 ? known.slot() : log.latestCheckpointSlot())));
        while (!scheduler.awaitDone(listing, LISTING_WAIT)) {
            if (hasWitness) {
                overdueListing = listing;
                return;
            }
        }
        scheduler.await(listing);
    }

    private void reachAtLeast(long slot) {
        log.reached().accumulateAndGet(slot, Math::max);
    }

    private boolean isWithin(@Nullable Long nanos, Duration period) {
        return nanos != null && scheduler.since(nanos).compareTo(period) < 0;
    }
}
