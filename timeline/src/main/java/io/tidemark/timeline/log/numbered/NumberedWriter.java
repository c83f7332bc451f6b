package io.tidemark.timeline.log.numbered;

import static io.tidemark.timeline.log.RequestRepeater.OVERDUE;
import static io.tidemark.timeline.log.RequestRepeater.RETRY_PAUSE;
import static io.tidemark.timeline.log.RequestRepeater.overdueFor;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LossCheck;
import io.tidemark.timeline.log.RequestRepeater;
import io.tidemark.timeline.log.SlotWriter;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.log.WitnessWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts each slot if it is absent, and then makes sure that it had not been trimmed or lost. */
final class NumberedWriter implements SlotWriter {
    /** Whether no other server had come as far as the slot, by requests that began at that time. */
    private record Look(long slot, long nanos, CompletableFuture<Boolean> free) {}

    private final NumberedLog log;
    private final LossCheck losses;
    private final Scheduler scheduler;
    private final RequestRepeater repeater;
    private final List<WitnessWriter> witnesses;
    private final RightOfWay rightOfWay;
    private final StalledSlots stalled;

    private volatile OptionalLong lastPutNanos = OptionalLong.empty();
    private volatile @Nullable Look look;
    private OptionalLong lastEndNanos = OptionalLong.empty();
    private boolean witnessed;
    private CompletableFuture<?> lastDraft = CompletableFuture.completedFuture(true);
    private CompletableFuture<Boolean> lastCopy = CompletableFuture.completedFuture(true);

    NumberedWriter(NumberedLog log, LossCheck losses, Scheduler scheduler, CompletableFuture<?> ended) {
        this.log = log;
        this.losses = losses;
        this.scheduler = scheduler;
        this.repeater = new RequestRepeater(scheduler, ended);
        this.rightOfWay = new RightOfWay(log, scheduler);
        this.stalled = log.stalledSlots();
        this.witnesses = WitnessWriter.allOf(log.table(), scheduler, ended);
    }

    /** After a restore, the instants of a draft may have gone to another batch. */
    @Override
    public Optional<Head> succeed(Head end, boolean restored) {
        return !restored && finishesStalledPutAfter(end) ? Optional.empty() : Optional.of(end);
    }

    @Override
    public synchronized void lookAhead(Head head) {
        long slot = head.slot() + 1;
        OptionalLong last =
                look instanceof Look known && known.slot == slot ? OptionalLong.of(known.nanos) : lastPutNanos;
        if (copiesAfter(head)
                && last.isPresent()
                && scheduler.since(last.getAsLong()).compareTo(LossCheck.GAP.dividedBy(2)) >= 0) {
            List<BooleanSupplier> checks =
                    List.of(() -> isFirstAt(slot), () -> isAboveBoundary(slot), () -> isPastCheckpoints(slot));
            look = new Look(slot, scheduler.nanoTime(), scheduler.fork(() -> allHold(checks)));
        }
    }

    @Override
    public boolean write(Head before, Head next, byte[] bytes) {
        long slot = next.slot();
        if (rightOfWay.isAsked(before.state().leader().epoch(), !isGapSince(lastEndNanos)) && losesInAPause(slot)) {
            return false;
        }
        OptionalLong sureNanos = isGapSince(lastPutNanos) ? lookedAhead(slot) : lastPutNanos;
        long putNanos = scheduler.nanoTime();
        // In a gap another server may have taken over, and the store may have lost its fence. The put would hide that.
        boolean looks = isGapSince(sureNanos);
        if (looks && !mayTry(before)) {
            return false;
        }
        if (Witness.precedes(next) && !haveWitness(before)) {
            return false;
        }
        boolean copies = !looks && copiesAfter(before) && copiesAfter(next) && lastCopy.isDone();
        // There the slot and its copy go in turn, so that a lost sequencer leaves at most one of them locked.
        boolean mayStall = lastPutNanos.isPresent() && stalled.mayFollow(before.state()) && copiesAfter(next);
        long draftNanos = scheduler.nanoTime();
        if (mayStall) {
            putDraft(before, bytes);
        } else if (copies) {
            beginCopy(slot, bytes);
        }
        long sentNanos = scheduler.nanoTime();
        // A store that is slow for all requests would only get more of them.
        Duration stall = Collections.max(
                List.of(overdueFor(bytes), scheduler.since(draftNanos).multipliedBy(3)));
        BooleanSupplier seemsLocked =
                () -> mayStall && scheduler.since(sentNanos).compareTo(stall) >= 0;
        CompletableFuture<Boolean> claimed = log.stores().logsMayBeBlank() && !log.mayBeSwapped()
                ? scheduler.fork(this::isStoreClaimed)
                : CompletableFuture.completedFuture(true);
        if (!put(slot, bytes, seemsLocked)) {
            return false;
        }
        boolean mayBeAHole = seemsLocked.getAsBoolean();
        if (mayStall && copies) {
            beginCopy(slot, bytes);
        }
        // A slow put may have been sent again, to a store that came back blank.
        boolean looksAfter = log.mayBeSwapped() || scheduler.since(sentNanos).compareTo(OVERDUE) >= 0;
        if (!scheduler.await(claimed) || (looksAfter && !isStoreClaimed())) {
            return false;
        }
        if (log.mayBeSwapped() && !isStillThere(slot, bytes, seemsLocked)) {
            return false;
        }
        // A pause may also fall between that look and the put.
        boolean paused = isGapSince(looks ? OptionalLong.of(putNanos) : sureNanos) && isGapSince(lookedAhead(slot));
        boolean copied = copies && !paused && !mayBeAHole && yieldsTrue(lastCopy, WitnessWriter.LONGEST_WAIT);
        if (paused && !isFirstAt(slot)) {
            return false;
        }
        log.table().note(next);
        List<Runnable> awaitWitnesses =
                witnesses.stream().map(witness -> witness.begin(slot)).toList();
        if (!copied) {
            // In a gap another server may have trimmed the log, and the boundary that says so may be lost.
            boolean gap = isGapSince(lastPutNanos);
            if (!isAboveBoundary(slot) || (gap && !isPastCheckpoints(slot))) {
                return false;
            }
            awaitWitnesses.forEach(Runnable::run);
        }
        if (mayBeAHole || (lastPutNanos.isEmpty() && stalled.mayFollow(next.state()))) {
            scheduler.start(this::fillHoles);
        }
        lastPutNanos = OptionalLong.of(putNanos);
        lastEndNanos = OptionalLong.of(scheduler.nanoTime());
        return true;
    }

    /** If the last sequencer was lost in the middle of the next slot's put, decides that slot for its batch. */
    private boolean finishesStalledPutAfter(Head end) {
        long slot = end.slot() + 1;
        return stalled.mayFollow(end.state())
                && stalled.draftAfter(end)
                        .filter(_ -> !scheduler.awaitDone(scheduler.start(() -> stalled.awaitUnlocked(slot)), OVERDUE))
                        .filter(batch -> stalled.decideByCopy(slot, batch))
                        .isPresent();
    }

    /** It waits for the lock with a read, since a put that waited might land after a trim. */
    private void fillHoles() {
        var unused = repeater.persistently(() -> {
            for (long hole : stalled.holes()) {
                stalled.awaitUnlocked(hole);
                stalled.fillHolesThrough(hole);
            }
            return Optional.of(true);
        });
    }

    /** No commit fails for it, since it only saves a successor time. */
    private void putDraft(Head before, byte[] bytes) {
        if (lastDraft.isDone()) {
            lastDraft = beginBeside(() -> {
                stalled.putDraft(before, bytes);
                return true;
            });
            scheduler.awaitDone(lastDraft, overdueFor(bytes));
        }
    }

    private void beginCopy(long slot, byte[] bytes) {
        lastCopy = beginBeside(() -> log.copies().put(slot, bytes));
    }

    private CompletableFuture<Boolean> beginBeside(BooleanSupplier put) {
        return scheduler.fork(put::getAsBoolean);
    }

    private boolean losesInAPause(long slot) {
        long startNanos = scheduler.nanoTime();
        for (int looks = 0; !RightOfWay.hasPausedEnough(scheduler.since(startNanos), looks); looks++) {
            if (!isFirstAt(slot)) {
                return true;
            }
            scheduler.sleep(RETRY_PAUSE);
        }
        return false;
    }

    private boolean haveWitness(Head stored) {
        witnessed = witnessed
                || losses.hasWitness()
                || promptly(() -> {
                    log.nearWitness().note(stored.slot());
                    return Optional.of(true);
                });
        return witnessed;
    }

    /** Where a request takes microseconds, the checks after the put cost less than a copy does. */
    private boolean copiesAfter(Head head) {
        return SlotCopies.mayFollow(head.state()) && !log.nearWitness().isNear();
    }

    private OptionalLong lookedAhead(long slot) {
        return look instanceof Look known && known.slot == slot && yieldsTrue(known.free, OVERDUE)
                ? OptionalLong.of(known.nanos)
                : OptionalLong.empty();
    }

    private boolean yieldsTrue(CompletableFuture<Boolean> answer, Duration limit) {
        return scheduler.awaitDone(answer, limit) && !answer.isCompletedExceptionally() && scheduler.await(answer);
    }

    /** The first slot of a term must also be kept from the last sequencer's copy. */
    private boolean mayTry(Head before) {
        long slot = before.slot() + 1;
        if (lastPutNanos.isPresent() || !SlotCopies.mayFollow(before.state())) {
            return isFirstAt(slot);
        }
        List<BooleanSupplier> steps = List.of(
                () -> isFirstAt(slot),
                () -> promptly(() -> Optional.of(log.copies().claim(slot))),
                () -> promptly(() -> {
                    if (!log.exists(before.slot()) && !stalled.holes().contains(before.slot())) {
                        log.storeFromItsCopy(before.slot());
                    }
                    return Optional.of(true);
                }));
        return allHold(steps);
    }

    private boolean allHold(List<BooleanSupplier> checks) {
        return !scheduler
                .map(checks, checks.size(), BooleanSupplier::getAsBoolean)
                .contains(false);
    }

    /** An earlier try that timed out may have landed, so a taken slot is read to see whose it is. */
    private boolean put(long slot, byte[] bytes, BooleanSupplier seemsLocked) {
        return repeater.persistently(() -> repeater.firstAnswer(
                        overdueFor(bytes),
                        () -> (seemsLocked.getAsBoolean() && isDecidedByCopy(slot, bytes)) || tryWrite(slot, bytes)
                                ? Optional.of(true)
                                : log.stored(slot).map(stored -> Arrays.equals(stored, bytes))))
                .orElse(false);
    }

    /** A slow try may land after its repeat has been trimmed, and would bring erased values back. */
    private boolean tryWrite(long slot, byte[] bytes) {
        long startNanos = scheduler.nanoTime();
        boolean stored = log.tryWrite(slot, bytes);
        if (stored && scheduler.since(startNanos).compareTo(OVERDUE) >= 0) {
            scheduler.start(() -> log.forgetIfBelowBoundary(slot));
        }
        return stored;
    }

    private boolean isDecidedByCopy(long slot, byte[] bytes) {
        return yieldsTrue(beginBeside(() -> stalled.decideByCopy(slot, bytes)), LossCheck.GAP.plus(overdueFor(bytes)));
    }

    private boolean isStoreClaimed() {
        return !log.stores().logsMayBeBlank()
                || promptly(() -> Optional.of(log.stores().logsAreClaimed()));
    }

    /** The put may have gone to a blank bucket just before the right one came back with its claim. */
    private boolean isStillThere(long slot, byte[] bytes, BooleanSupplier seemsLocked) {
        Predicate<Optional<byte[]>> isOwn =
                found -> found.filter(stored -> Arrays.equals(stored, bytes)).isPresent();
        return promptly(() -> Optional.of(
                (seemsLocked.getAsBoolean() && isOwn.test(log.copies().read(slot))) || isOwn.test(log.stored(slot))));
    }

    private boolean isAboveBoundary(long slot) {
        return promptly(() -> Optional.of(log.trusts(slot)));
    }

    private boolean isPastCheckpoints(long slot) {
        return promptly(() -> Optional.of(log.latestCheckpointSlot() < slot));
    }

    private boolean isGapSince(OptionalLong nanos) {
        return nanos.isEmpty() || scheduler.since(nanos.getAsLong()).compareTo(LossCheck.GAP) >= 0;
    }

    private boolean isFirstAt(long slot) {
        return promptly(() -> Optional.of(!hadReached(slot)));
    }

    /** If the log had come so far, the slot is not this sequencer's. */
    private boolean hadReached(long slot) {
        LongSupplier witnessed = losses.askHighestWitnessed(repeater);
        return log.exists(slot + 1) || witnessed.getAsLong() >= slot;
    }

    private boolean promptly(Supplier<Optional<Boolean>> question) {
        return repeater.promptly(question);
    }
}
