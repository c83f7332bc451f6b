package io.tidemark.timeline.log.terms;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.log.CheckpointStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LogView;
import io.tidemark.timeline.log.LossCheck;
import io.tidemark.timeline.log.SlotNotes.Note;
import io.tidemark.timeline.log.SlotReader;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Vouch;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of a log. One listing is enough if the sequencer of its newest term says where that term ends, or if no term is
 * open. Otherwise a second one must show that the slots of the first are part of the history, and that no trim hid any.
 */
public final class TermReader implements SlotReader {
    private static final int PARALLEL_READS = 32;
    private static final int MOST_SLOTS_IN_MEMORY = 256;

    /** A store that lists as quickly as this answers sooner than another server or thread would. */
    private static final Duration QUICK = Duration.ofMillis(1);

    private static final Duration LONGEST_WAIT_FOR_A_WORD = Duration.ofMillis(100);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(10);

    private static final Duration LONGEST_SEALING = Duration.ofSeconds(10);

    private final TableLog table;
    private final TermLog log;
    private final CheckpointStore checkpoints;
    private final LogView view;
    private final LossCheck losses;
    private final Scheduler scheduler;
    private final Successors successors;
    private final RequestTime listingTime;
    private final RequestTime putTime;

    public TermReader(TableLog table, LogView view, LossCheck losses, Scheduler scheduler) {
        this.table = table;
        this.log = table.terms();
        this.checkpoints = table.checkpoints();
        this.view = view;
        this.losses = losses;
        this.scheduler = scheduler;
        this.successors = new Successors(scheduler);
        this.listingTime = new RequestTime(scheduler);
        this.putTime = new RequestTime(scheduler);
    }

    public TermWriter writer(CompletableFuture<?> ended) {
        return new TermWriter(table, this, losses, scheduler, ended);
    }

    /** @param earlierLog reads the slots before the first term, and returns the head after them */
    public Head load(Supplier<Head> earlierLog) {
        long startNanos = scheduler.nanoTime();
        Runnable awaitWitnesses = losses.askBeforeLoading();
        CompletableFuture<Optional<Note>> noted = scheduler.fork(losses::recall);
        CompletableFuture<Long> checkpoint = scheduler.fork(checkpoints::latestSlot);
        Top top = timed(() -> log.list(TermLog.NAMES_TO_READ));
        Head start = top.hasOrigin() ? newestSound(scheduler.await(checkpoint)) : Head.START;
        if (!start.byTerms()) {
            start = earlierLog.get();
            if (!start.byTerms()) {
                return start;
            }
            top = top();
        }
        awaitWitnesses.run();
        losses.reachAtLeast(scheduler.await(checkpoint));
        Optional<Note> note = scheduler.await(noted);
        Head end = search(start, top, 0, false);
        note.ifPresent(seen -> requireAsNoted(seen, end));
        losses.noteEndSeen(startNanos);
        return view.advance(end);
    }

    /** The slots after an older one may still be there. */
    private Head newestSound(long checkpoint) {
        if (checkpoint == 0) {
            return table.first();
        }
        try {
            return checkpoints.read(checkpoint, TableState.UNBORN, scheduler);
        } catch (DamagedObjectException trimmedOrDamaged) {
            long newer = checkpoints.latestSlot();
            return newestSound(newer > checkpoint ? newer : checkpoints.slotBefore(checkpoint));
        }
    }

    private void requireAsNoted(Note note, Head end) {
        Chain chain = log.chain(log.recentTop(), note.slot() == end.slot() ? end.slot() + 1 : note.slot());
        String location = chain.locationOf(note.slot());
        Optional<String> token;
        try {
            token = note.slot() == end.slot()
                    ? Optional.of(end.token())
                    : chain.find(note.slot())
                            .map(batch -> TableLog.decode(batch, location).token());
        } catch (DamagedObjectException mattersOnlyToOneWhoNeedsIt) {
            return;
        }
        if (token.filter(stored -> !stored.equals(note.token())).isPresent()) {
            throw LossCheck.notTheNotedSlot(location);
        }
    }

    @Override
    public Head findEnd(Head from, boolean overtaking) {
        long startNanos = scheduler.nanoTime();
        long promisedInstant = view.promisedInstant();
        long promised = losses.mustReach();
        CompletableFuture<Optional<Vouch>> word = view.askSequencer(from, !isQuick());
        Runnable awaitWitnesses = losses.askIfAfterAGap();
        Supplier<Boolean> nextIsWitnessed = askAbout(from.slot() + 1);
        Top top = top();
        Head end = top.isClosed() && top.end() <= from.slot()
                ? from
                : vouchedEnd(from, top, word, scheduler.since(startNanos));
        awaitWitnesses.run();
        if (end != null) {
            var unused = nextIsWitnessed.get();
        }
        if (end == null || end.slot() < losses.mustReach() || end.state().instant() < promisedInstant) {
            end = search(from, top, promised, overtaking);
        }
        losses.requireReached(end, promised, locationAfter(top));
        if (end.state().instant() < promisedInstant) {
            throw new MissingObjectException(locationAfter(top));
        }
        losses.noteEndSeen(startNanos);
        return view.advance(end);
    }

    /** The sequencer answers once its slot in flight is confirmed, since another reader may have shown that. */
    private @Nullable Head vouchedEnd(Head from, Top top, CompletableFuture<Optional<Vouch>> word, Duration took) {
        Duration patience = took.plus(Collections.min(List.of(took.multipliedBy(3), LONGEST_WAIT_FOR_A_WORD)));
        if (!scheduler.awaitDone(word, patience)
                || !(scheduler.await(word).orElse(null) instanceof Vouch vouch)
                || !(top.newest() instanceof Segment newest
                        && newest.term().id().equals(vouch.term()))) {
            return null;
        }
        if (view.head().slot() < vouch.slot()) {
            view.sight(from.slot(), vouch.batches());
            view.advance(view.replay(from, vouch.batches(), table::describe));
        }
        Head known = view.head();
        return known.slot() < vouch.slot() ? null : known;
    }

    /**
     * Does not show what it returns.
     *
     * @param firstFloor a slot that was confirmed before the first listing began
     */
    private Head search(Head from, Top first, long firstFloor, boolean overtaking) {
        Head reached = from;
        Top seen = first;
        long floor = firstFloor;
        long required = losses.mustReach();
        DamagedObjectException trouble = null;
        while (true) {
            if (view.head().slot() > reached.slot()) {
                reached = view.head();
            }
            long end = Math.max(seen.end(), reached.slot());
            if (overtaking && end - reached.slot() > PARALLEL_READS) {
                return view.awaitSearchInTurn();
            }
            long nextFloor = losses.mustReach();
            Supplier<Top> second = beside(this::top);
            Supplier<Boolean> nextIsWitnessed = askAbout(end + 1);
            Runnable awaitAnnounced = view.announce(end);
            Head found = null;
            DamagedObjectException failure = null;
            try {
                found = read(reached, seen, overtaking);
            } catch (DamagedObjectException e) {
                failure = e;
            }
            if (found == null && overtaking) {
                return view.awaitSearchInTurn();
            }
            Top again = second.get();
            boolean complete = Objects.equals(again.last(), seen.last());
            if (found == null) {
                // A listing beside a trim may miss every checkpoint, but the next trim comes only after a new segment.
                Head checkpoint = checkpointAfter(reached);
                if (checkpoint == null && complete && trouble != null) {
                    throw trouble;
                }
                trouble = checkpoint == null && complete ? failure : null;
                reached = Objects.requireNonNullElse(checkpoint, reached);
            } else if (again.confirms(seen) || (complete && end <= Math.max(reached.slot(), floor))) {
                awaitAnnounced.run();
                reached = found;
                if (complete && end < floor && checkpointAfter(reached) instanceof Head pastTheLoss) {
                    reached = pastTheLoss;
                } else if (complete) {
                    losses.requireReached(reached, floor, locationAfter(seen));
                    if (again.end() <= end && nextIsWitnessed.get()) {
                        required = end + 1;
                    }
                    if (end >= required) {
                        return reached;
                    }
                    nextFloor = losses.mustReach();
                    again = top();
                }
            } else if (complete) {
                if (overtaking) {
                    return view.awaitSearchInTurn();
                }
                awaitDecision(again, reached);
                nextFloor = losses.mustReach();
                again = top();
            }
            seen = again;
            floor = nextFloor;
        }
    }

    /** The last slot may have been acknowledged, or its sequencer's successor may have missed it. Its witness or that successor tells. */
    private void awaitDecision(Top top, Head known) {
        scheduler.awaitDone(
                losses.askWitness(), listingTime.get().multipliedBy(2).plus(BETWEEN_LOOKS));
        if (losses.mustReach() >= top.end()) {
            return;
        }
        if (isLost(top)) {
            seal(top, known);
        } else {
            scheduler.sleep(BETWEEN_LOOKS);
        }
    }

    /** For a log that has no sequencer and ends with this head. Afterwards a trim can take all its slots. */
    public void sealAfter(Head head) {
        top();
        Top top = awaitSuccessor();
        if (top.end() == head.slot() && top.last() != null && !top.isClosed()) {
            seal(top, head);
            awaitSuccessor();
        }
    }

    private void seal(Top top, Head known) {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        CompletableFuture<?> sealed = scheduler.start(() -> writer(ended).seal(top, known));
        boolean inTime =
                scheduler.awaitDone(sealed, LONGEST_SEALING.plus(requestTime().multipliedBy(8)));
        ended.complete(true);
        if (!inTime) {
            throw ErrorCode.UNAVAILABLE.error(
                    "The log of table '" + known.state().name() + "' has no sequencer, and the store takes no writes");
        }
        scheduler.await(sealed);
    }

    /** Gives a successor that is under way its time, so that rivals do not depose each other in turn. */
    Top awaitSuccessor() {
        Top top = log.recentTop();
        while (top.isChangingHands() && !isLost(top)) {
            scheduler.sleep(BETWEEN_LOOKS);
            top = top();
        }
        return top;
    }

    private boolean isLost(Top top) {
        return successors.isLost(top, requestTime());
    }

    /** For a successor, whose own fence will confirm it. */
    Head readUnconfirmed(Head from, Top top) {
        try {
            return Objects.requireNonNull(read(from, top, false));
        } catch (MissingObjectException trimmed) {
            Head checkpoint = checkpointAfter(from);
            if (checkpoint == null) {
                throw trimmed;
            }
            return readUnconfirmed(checkpoint, top);
        }
    }

    /** The head at the end of a listing. Null if it is too much for an overtaking search. */
    private @Nullable Head read(Head from, Top top, boolean overtaking) {
        Chain chain = log.chain(top, from.slot() + 1);
        if (chain.start() > from.slot() + 1) {
            throw new MissingObjectException(checkpoints.checkpoint(chain.start() - 1));
        }
        Head reached = from;
        while (reached.slot() < top.end()) {
            List<Long> slots = LongStream.rangeClosed(reached.slot() + 1, top.end())
                    .limit(MOST_SLOTS_IN_MEMORY)
                    .boxed()
                    .toList();
            List<byte[]> batches = scheduler.map(slots, PARALLEL_READS, chain::read);
            if (overtaking
                    && batches.stream().mapToLong(batch -> batch.length).sum() > LogView.MOST_BYTES_TO_REPLAY_TWICE) {
                return null;
            }
            view.sight(reached.slot(), batches);
            reached = view.replay(reached, batches, chain::locationOf);
        }
        return reached;
    }

    private @Nullable Head checkpointAfter(Head reached) {
        for (long slot = checkpoints.latestSlot(); slot > reached.slot(); ) {
            try {
                return checkpoints.read(slot, reached.state(), scheduler);
            } catch (DamagedObjectException trimmedOrDamaged) {
                long newer = checkpoints.latestSlot();
                if (newer == slot) {
                    throw trimmedOrDamaged;
                }
                slot = newer;
            }
        }
        return null;
    }

    /** Starts to ask whether a slot has a witness. If it has and no later listing shows it, it was lost. */
    private Supplier<Boolean> askAbout(long slot) {
        return beside(() -> {
            boolean witnessed = table.nearWitness().has(slot);
            if (witnessed) {
                losses.reachAtLeast(slot);
            }
            return witnessed;
        });
    }

    private <T> Supplier<T> beside(Supplier<T> request) {
        if (isQuick()) {
            return request;
        }
        CompletableFuture<T> answer = scheduler.fork(request);
        return () -> scheduler.await(answer);
    }

    String locationAfter(Top top) {
        return log.locationOf(
                top.last() instanceof Segment last && last.kind() != Segment.Kind.SEAL
                        ? last.slot(top.end() + 1).first()
                        : "");
    }

    private Top top() {
        return top(TermLog.NAMES_TO_READ);
    }

    Top top(int names) {
        return log.requireOrigin(timed(() -> log.list(names)));
    }

    private Top timed(Supplier<Top> listing) {
        long startNanos = scheduler.nanoTime();
        Top top = listing.get();
        if (top.hasOrigin()) {
            successors.note(top);
        }
        listingTime.note(scheduler.since(startNanos));
        return top;
    }

    void notePut(Duration time) {
        putTime.note(time);
    }

    /** How long this server's last requests to the log took. */
    Duration requestTime() {
        return Collections.max(List.of(listingTime.get(), putTime.get()));
    }

    private boolean isQuick() {
        return listingTime.last().compareTo(QUICK) < 0;
    }
}
