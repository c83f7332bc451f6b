package io.tidemark.timeline.log.numbered;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.timeline.log.CheckpointStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LogView;
import io.tidemark.timeline.log.LossCheck;
import io.tidemark.timeline.log.SlotNotes.Note;
import io.tidemark.timeline.log.SlotReader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads slots up to the seal, or up to the first that is absent, and makes sure that this one was neither trimmed nor lost. */
public final class NumberedReader implements SlotReader {
    private static final int MAX_READ_AHEAD = 32;
    private static final int SLOTS_PER_BOUNDARY_CHECK = 512;

    /** Longer than the silence before a takeover, so that the long listing falls into that wait. */
    private static final Duration LISTING_INTERVAL = Duration.ofSeconds(3);

    /** After that, a log that has a witness is read beside its listing. */
    private static final Duration LISTING_WAIT = Duration.ofSeconds(2);

    private final NumberedLog log;
    private final CheckpointStore checkpoints;
    private final LogView view;
    private final LossCheck losses;
    private final Scheduler scheduler;
    private volatile CompletableFuture<?> overdueListing = CompletableFuture.completedFuture(true);
    private volatile @Nullable Long listedNanos;

    NumberedReader(NumberedLog log, LogView view, LossCheck losses, Scheduler scheduler) {
        this.log = log;
        this.checkpoints = log.table().checkpoints();
        this.view = view;
        this.losses = losses;
        this.scheduler = scheduler;
    }

    @Override
    public Head findEnd(Head from, boolean overtaking) {
        long startNanos = scheduler.nanoTime();
        if (from.slot() == 0) {
            beforeLoading();
        } else {
            beforeReading(from);
        }
        long promised = view.promisedInstant();
        long promisedSlot = losses.mustReach();
        Head end = read(from, overtaking);
        // After a second reading, only a hole can hide what was acknowledged before the first.
        for (boolean first = true;
                !end.byTerms()
                        && end.slot() >= promisedSlot
                        && end.slot() < losses.mustReach()
                        && (first || log.stalledSlots().mayHavePassed(end.slot() + 1));
                first = false) {
            // Only a reading that begins after the witness has answered can show a loss.
            promisedSlot = losses.mustReach();
            end = read(end, overtaking);
        }
        if (!end.byTerms() && (end.slot() < promisedSlot || end.state().instant() < promised)) {
            // The slots may have gone in a trim whose boundary was lost at once.
            log.distrustCheckpointedSlots(end.slot());
            if (!log.trusts(end.slot() + 1)) {
                end = read(end, overtaking);
            }
        }
        if (end.byTerms()) {
            return end;
        }
        losses.requireReached(end, promisedSlot, log.slot(end.slot() + 1));
        if (end.state().instant() < promised) {
            throw log.missingSlot(end.slot() + 1);
        }
        losses.noteEndSeen(startNanos);
        return end;
    }

    /** The listing also finds a hole among slots that have no witness. */
    public void beforeFencing(Head known) {
        long startNanos = scheduler.nanoTime();
        if (!known.byTerms() && !losses.isWithin(listedNanos, LISTING_INTERVAL)) {
            listSlotsAfter(known);
            listedNanos = startNanos;
        }
    }

    /** Makes sure that an end is not a hole left by a lost slot. */
    public void requireNoHoleAfter(Head end) {
        if (!end.byTerms()
                && log.exists(end.slot() + 2)
                && view.awaitSearchInTurn().slot() == end.slot()) {
            throw log.missingSlot(end.slot() + 1);
        }
    }

    private Head read(Head from, boolean overtaking) {
        if (from.slot() == 0) {
            return load();
        }
        return overtaking ? overtake(from) : view.advance(readToEnd(from));
    }

    private Head replay(Head from, List<byte[]> batches) {
        return view.replay(from, batches, log::slot);
    }

    /** Leaves a checkpoint or a long stretch of the log to the confirmations that run in turn, so it is loaded once. */
    private Head overtake(Head from) {
        List<byte[]> batches = readAfter(from.slot());
        boolean light = batches.size() < SLOTS_PER_BOUNDARY_CHECK
                && batches.stream().mapToLong(batch -> batch.length).sum() <= LogView.MOST_BYTES_TO_REPLAY_TWICE;
        if (light) {
            Runnable awaitWitness = askAboutAbsent(from.slot() + batches.size() + 1);
            Runnable awaitAnnounced = view.announce(from.slot() + batches.size());
            Runnable awaitClaim = askAboutClaim(from.slot(), batches);
            if (log.trusts(from.slot() + 1)) {
                awaitClaim.run();
                awaitAnnounced.run();
                Head end = view.advance(replay(from, batches));
                awaitWitness.run();
                return end;
            }
        }
        return view.awaitSearchInTurn();
    }

    private Head load() {
        long promisedSlot = losses.mustReach();
        Head end = readToEnd(checkpointAfter(Head.START).orElse(Head.START));
        if (end.slot() == 0) {
            throw log.missingSlot(1);
        }
        if (end.byTerms()) {
            return end;
        }
        losses.requireReached(end, promisedSlot, log.slot(end.slot() + 1));
        return view.advance(end);
    }

    private Head readToEnd(Head from) {
        Head reached = from;
        while (!reached.byTerms()) {
            List<byte[]> batches = readAfter(reached.slot());
            Runnable awaitWitness = askAboutAbsent(reached.slot() + batches.size() + 1);
            Runnable awaitAnnounced = view.announce(reached.slot() + batches.size());
            Runnable awaitClaim = askAboutClaim(reached.slot(), batches);
            if (!log.trusts(reached.slot() + 1)) {
                reached = checkpointAfter(reached).orElseThrow(log::missingCheckpoint);
                continue;
            }
            awaitClaim.run();
            reached = replay(reached, batches);
            if (batches.size() < SLOTS_PER_BOUNDARY_CHECK) {
                awaitWitness.run();
                awaitAnnounced.run();
                return reached;
            }
        }
        view.announce(reached.slot()).run();
        return reached;
    }

    /** Reads up to the first absent slot, further ahead the longer the log turns out to be. */
    private List<byte[]> readAfter(long slot) {
        List<byte[]> batches = new ArrayList<>();
        while (batches.size() < SLOTS_PER_BOUNDARY_CHECK) {
            long next = slot + 1 + batches.size();
            int ahead = Math.clamp(batches.size(), 1, MAX_READ_AHEAD);
            Runnable awaitCopy = ahead == 1
                    ? askAboutCopy(next)
                    : () -> askAboutCopy(slot + 1 + batches.size()).run();
            for (Optional<byte[]> batch :
                    scheduler.map(LongStream.range(next, next + ahead).boxed().toList(), ahead, log::read)) {
                if (batch.isEmpty()) {
                    awaitCopy.run();
                    return batches;
                }
                batches.add(batch.get());
                view.sight(slot, batches);
            }
        }
        return batches;
    }

    private Optional<Head> checkpointAfter(Head reached) {
        long slot = log.latestCheckpointSlot();
        while (slot > reached.slot()) {
            try {
                return Optional.of(checkpoints.read(slot, reached.state(), scheduler));
            } catch (DamagedObjectException trimmedOrDamaged) {
                long newer = log.latestCheckpointSlot();
                if (newer == slot) {
                    return Optional.of(replayedThrough(slot).orElseThrow(() -> trimmedOrDamaged));
                }
                slot = newer;
            }
        }
        return Optional.empty();
    }

    /** What a damaged checkpoint held, from the one before it. Empty unless every slot between them is still there. */
    private Optional<Head> replayedThrough(long checkpointSlot) {
        long older = checkpoints.slotBefore(checkpointSlot);
        Head reached = older == 0 ? Head.START : checkpoints.read(older, TableState.UNBORN, scheduler);
        while (reached.slot() < checkpointSlot && !reached.byTerms()) {
            List<byte[]> batches = readAfter(reached.slot());
            // The oldest checkpoint passes for a trim, but slots from the first on show that there was none.
            if (batches.isEmpty() || !(older == 0 ? log.hasNoBoundary() : log.trusts(reached.slot() + 1))) {
                return Optional.empty();
            }
            reached = replay(reached, batches);
        }
        return Optional.of(reached);
    }

    private void beforeLoading() {
        Runnable awaitWitnesses = losses.askBeforeLoading();
        CompletableFuture<?> trimmed = scheduler.start(() -> log.distrustCheckpointedSlots(Long.MAX_VALUE));
        CompletableFuture<?> noted = scheduler.start(() -> losses.recall().ifPresent(this::requireAsNoted));
        listSlotsAfter(Head.START);
        scheduler.await(trimmed);
        awaitWitnesses.run();
        scheduler.await(noted);
    }

    private void requireAsNoted(Note note) {
        if (log.tokenOf(note.slot())
                        .filter(token -> !token.equals(note.token()))
                        .isPresent()
                && log.trusts(note.slot())) {
            throw LossCheck.notTheNotedSlot(log.slot(note.slot()));
        }
    }

    private void beforeReading(Head known) {
        if (!losses.isAfterAGap()) {
            return;
        }
        Runnable awaitWitnesses = losses.askIfAfterAGap();
        // The log of a resting table is all but empty, and no sequencer tells of its end.
        boolean resting = known.state().leader().asleep();
        CompletableFuture<?> listed =
                resting ? scheduler.start(() -> listSlotsAfter(known)) : CompletableFuture.completedFuture(true);
        log.distrustCheckpointedSlots(known.slot());
        scheduler.await(listed);
        awaitWitnesses.run();
    }

    /**
     * Starts to ask whether a slot that was just found absent has a witness. Running the result waits for the answer. If it
     * has, it was lost or has been written since, and only reading it again tells which.
     */
    private Runnable askAboutAbsent(long slot) {
        return lookFor(slot, () -> log.nearWitness().has(slot));
    }

    /** The same for its copy, which alone may hold a commit that a read has shown. Only a trim deletes that, so check the boundary afterwards. */
    private Runnable askAboutCopy(long slot) {
        return lookFor(slot, () -> log.copies().has(slot));
    }

    /**
     * Starts to ask whether the batches after a slot came from the log's own store, and no blank one. Running the result throws
     * if they did not.
     */
    private Runnable askAboutClaim(long slot, List<byte[]> batches) {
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
        if (slot > losses.mustReach()) {
            requireClaim();
            losses.reachAtLeast(slot);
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

    /** A listing can take minutes where nothing else does, and only a log with no witness depends on it. */
    private void listSlotsAfter(Head known) {
        if (losses.hasSeenAWitness() && !overdueListing.isDone()) {
            return;
        }
        CompletableFuture<?> listing = scheduler.start(() ->
                reachIfClaimed(log.highestSlotAfter(known.slot() > 0 ? known.slot() : log.latestCheckpointSlot())));
        while (!scheduler.awaitDone(listing, LISTING_WAIT)) {
            if (losses.hasSeenAWitness()) {
                overdueListing = listing;
                return;
            }
        }
        scheduler.await(listing);
    }
}
