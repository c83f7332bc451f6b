package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.follow.Reconciler.Doubts;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the way to each of a source's snapshots, and passes over those that cannot be read. One thread at a time uses it. */
final class Mirror {
    private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);

    private static final int MOST_STEPS = 128;

    private static final int FILES_LOOKED_AT_AT_ONCE = 1 << 18;

    private static final int TRIES_BEFORE_A_LEAD = 2;

    private static final int TRIES_IN_A_LEAD = 3;

    private static final int LOOKS_FOR_A_LOSS = 4;

    private final Term term;
    private final Workers workers;
    private final PassingOver passing;
    private final OutdatedSnapshots outdated;
    private final Recorder recorder;
    private final Reconciler reconciler;

    /** Whether the source's cleanup took every snapshot of the last try, up to the newest. */
    private boolean outrun;

    Mirror(Term term, FileRoom room, OutdatedSnapshots outdated, ReadsAhead reads, Runnable noteProgress) {
        this.outdated = outdated;
        this.term = term;
        this.workers = new Workers(term, noteProgress);
        this.passing = new PassingOver(term.node().store(), term.scheduler(), this::retention);
        Footers footers = new Footers(term, workers);
        this.recorder = new Recorder(term, room, workers, footers, reads, passing::confirm);
        this.reconciler = new Reconciler(term, room, workers, footers, recorder, outdated);
    }

    Spellings spellings() {
        return new Spellings(term, reconciler);
    }

    /** A table that could not be read yet has promised no snapshot. */
    private Duration retention() {
        return position() == null || Following.lacksDeletes(term.state())
                ? Duration.ZERO
                : Duration.ofSeconds(term.state().header().retention().instantSeconds());
    }

    /** Follows each snapshot up to the current one. Those that cannot be read, or no longer, are passed over. */
    void reach(SourceHead head) {
        List<Turn> pending = pendingAfter(head);
        if (outrun && !pending.isEmpty()) {
            resume(head, pending, Doubts.NONE);
        }
        follow(head, pending);
    }

    /** The same, after a comparison of all files with the snapshot that the table is at. */
    void reachAnew(SourceHead head) {
        List<Turn> pending = pendingFromPosition(head);
        resume(head, pending, Doubts.NONE);
        follow(head, pending);
    }

    private void follow(SourceHead head, List<Turn> pending) {

        int mostSteps = MOST_STEPS;
        while (!pending.isEmpty()) {
            List<Turn> steps = List.copyOf(pending.subList(0, Math.min(mostSteps, pending.size())));
            int followed;
            int fewerSteps = Math.ceilDiv(steps.size(), 2);
            try {
                followed = recorder.advance(head, steps);
                fewerSteps = 0;
            } catch (TidemarkException e) {
                if (!mayLast(e)) {
                    throw e;
                }
                followed = 0;
                // A cleanup takes the oldest first, and would go on during a search by halves.
                fewerSteps = e instanceof MissingObjectException ? 1 : fewerSteps;
            }

            pending.subList(0, followed).clear();
            mostSteps = followed == 0 ? Math.max(1, fewerSteps) : Math.min(MOST_STEPS, 2 * mostSteps);
            if (followed == 0 && (fewerSteps == 0 || steps.size() == 1)) {
                resume(head, pending, Doubts.NONE);
            }
        }
    }

    /** Reads the evidence of the turns that reads can name. Any thread may call this. */
    void readAhead(SourceHead head) {
        TableState state = term.state();
        recorder.readAhead(
                head,
                Objects.requireNonNull(Objects.requireNonNull(state.following()).position()),
                Continuity.nameable(state, head));
    }

    /** Follows the turns that reads may have named by an earlier head, if the present one no longer leads through them. */
    void keepNames(SourceHead earlier, SourceHead head) {
        List<Turn> named = Continuity.nameable(term.state(), earlier);
        if (Continuity.nameable(term.state(), head).stream()
                .map(Turn::next)
                .toList()
                .containsAll(named.stream().map(Turn::next).toList())) {
            return;
        }
        try {
            while (!named.isEmpty() && recorder.advancePlainly(earlier, named) > 0) {
                named = Continuity.nameable(term.state(), earlier);
            }
        } catch (TidemarkException e) {
            if (!mayLast(e)) {
                throw e;
            }
            LOG.debug("The source has deleted a snapshot that a read may have named. {}", e.getMessage());
        }
    }

    /** Takes the current snapshot in, or first an earlier one whose take-in had begun. */
    void takeIn(SourceHead head, Supplier<List<TableState>> rivals) {
        try {
            if (!resumeTakeIn(head, rivals)) {
                passing.end();
                reconcile(head, Lineage.current(head), Doubts.NONE);
            }
        } finally {
            passing.end();
        }
    }

    /** Returns whether it has completed the take-in of an earlier snapshot. */
    private boolean resumeTakeIn(SourceHead head, Supplier<List<TableState>> rivals) {
        OptionalLong earlier = reconciler.findEarlierTry(rivals);
        return earlier.isPresent()
                && head.find(earlier.getAsLong()).orElse(null) instanceof SourceSnapshot begun
                && begun.id() != head.current().id()
                && passing.tryFirst(begun.id(), () -> reconcile(head, Lineage.first(head, begun), Doubts.NONE))
                        .isEmpty();
    }

    /** Takes some files in afresh. Of the snapshots that had them, only the last is followed again. */
    void retake(SourceHead head, Set<Long> fileIds) {
        resume(head, pendingFromPosition(head), new Doubts(fileIds, Set.of()));
        new Retaken(fileIds, term.state()).expire(term);
    }

    /** A file that gives the same values stays as it is. If another does not, all earlier snapshots are outdated. */
    void bindAgain(SourceHead head, Set<Long> fileIds) {
        resume(head, pendingFromPosition(head), new Doubts(Set.of(), fileIds));
    }

    /** For a table that an earlier release left without its first snapshot's deletes. Its instants so far expire. */
    void beginAgain(SourceHead head) {
        resume(head, pendingFromPosition(head), Doubts.NONE);
    }

    /**
     * For a table that has reached the current snapshot, and differs from it.
     *
     * @param entries the snapshot's, from a census
     * @param replaced the ids of files to take in afresh
     */
    void mend(SourceHead head, Listing entries, Set<Long> replaced) {
        long sinceMillis = term.state().snapshots().lastEntry().getValue().timeMillis();
        reconciler.reconcile(
                head,
                new Turn(head.current(), sinceMillis, false),
                () -> entries,
                new Doubts(replaced, Set.of()),
                () -> {});
        new Retaken(replaced, term.state()).expire(term);
    }

    /** The ids of the live files that were restored or touched, and have no digest. */
    Set<Long> changedFiles() {
        StaleFiles stale = new StaleFiles(term.node(), term.state());
        return LiveFiles.of(term.state())
                .matching(FileQuery.ANY)
                .gather(Gatherers.windowFixed(FILES_LOOKED_AT_AT_ONCE))
                .flatMap(some -> stale.unproven(some).stream())
                .map(LiveFiles.Entry::id)
                .collect(Collectors.toSet());
    }

    private List<Turn> pendingAfter(SourceHead head) {
        return withTodaysTypes(head, new Lineage(head, term.state()).pending());
    }

    /** Every snapshot is read with today's columns, so one whose values those would change is left out. */
    private List<Turn> withTodaysTypes(SourceHead head, List<Turn> turns) {
        List<Turn> kept = new ArrayList<>();
        boolean gap = false;
        for (Turn turn : turns) {
            boolean retyped = turn.snapshot().id() != head.current().id()
                    && head.schemaOf(turn.snapshot())
                            .map(then -> Retyping.between(then, head))
                            .orElseGet(outdated::any);
            if (!retyped) {
                kept.add(gap ? turn.withGap() : turn);
            }
            gap = retyped;
        }
        return kept;
    }

    /** Beginning with the snapshot that the table is at, if the source still has it. */
    private List<Turn> pendingFromPosition(SourceHead head) {
        Snapshot last = term.state().snapshots().lastEntry().getValue();
        List<Turn> pending = pendingAfter(head);
        (pending.isEmpty() ? Optional.of(head.current()) : head.find(last.id()))
                .ifPresent(again -> pending.addFirst(
                        new Turn(again, last.timeMillis(), false).withInterim(last.interim() && !pending.isEmpty())));
        return withTodaysTypes(head, pending);
    }

    /**
     * Compares the table with the first of these snapshots that can be read, and takes it and those before off the list.
     */
    private void resume(SourceHead head, List<Turn> pending, Doubts doubts) {
        Survivors survivors = new Survivors(workers, term.node().store(), head.layoutFor(term.state()), pending);
        passing.keepOnly(pending.stream().map(turn -> turn.snapshot().id()).collect(Collectors.toSet()));
        List<String> reasons = new ArrayList<>();
        int overtaken = 0;
        int lastTried = 0;
        try {
            if (outrun && pending.size() > 1) {
                outrun = false;
                if (getAhead(head, pending.subList(1, pending.size()), doubts, survivors, 0, pending.size())) {
                    pending.clear();
                }
            }
            for (int place = 0; !pending.isEmpty() && place == reasons.size(); place++) {
                Turn turn = place == 0
                        ? pending.removeFirst()
                        : pending.removeFirst().withGap();
                Runnable follow = () -> reconcile(head, turn, doubts);
                if (pending.isEmpty()) {
                    outrun = overtaken > 0;
                    passing.tryLast(turn.snapshot().id(), follow);
                    outrun = false;
                } else if (place > 0 && lossOf(place, survivors).orElse(null) instanceof String loss) {
                    reasons.add(loss);
                } else if (overtaken >= TRIES_BEFORE_A_LEAD
                        && getAhead(head, pending, doubts, survivors, place, TRIES_IN_A_LEAD * (place - lastTried))) {
                    break;
                } else if (passing.tryFirst(turn.snapshot().id(), follow).orElse(null)
                        instanceof TidemarkException why) {
                    reasons.add(why.getMessage());
                    lastTried = place;
                    if (why instanceof MissingObjectException) {
                        overtaken++;
                        survivors.lookAgain(look());
                    }
                }
            }
        } finally {
            passing.end();
        }
        if (!reasons.isEmpty()) {
            LOG.info(
                    "Table {} passes over snapshots of its source, {} in all. {}",
                    term.state().name(),
                    reasons.size(),
                    reasons.getFirst());
        }
    }

    private void reconcile(SourceHead head, Turn turn, Doubts doubts) {
        reconciler.reconcile(head, turn, doubts, () -> {});
    }

    private Optional<String> lossOf(int place, Survivors survivors) {
        if (survivors.hasExpired(place)) {
            return Optional.of("The source has expired it");
        }
        Optional<String> missing = survivors.missingFileOf(place);
        missing.ifPresent(passing::noteMissing);
        return missing.map(location -> location + " is missing");
    }

    /**
     * For a source whose cleanup takes each oldest snapshot while it is being read. This reads a later one, and records that only if the
     * cleanup soon takes all before it. Returns whether it did.
     *
     * @param later the turns after the one at this place
     */
    private boolean getAhead(
            SourceHead head, List<Turn> later, Doubts doubts, Survivors survivors, int place, int wantedSteps) {
        int steps = Math.min(wantedSteps, later.size());
        Turn turn = later.get(steps - 1).withGap();
        List<Turn> next = later.stream().skip(steps).limit(MOST_STEPS).toList();
        long startNanos = term.scheduler().nanoTime();
        // Once this one is recorded, the cleanup is about to take the next round's files.
        CompletableFuture<?> ahead = term.scheduler().fork(() -> {
            recorder.readAhead(head, turn.snapshot(), next);
            return true;
        });
        try {
            reconciler.reconcile(head, turn, doubts, () -> {
                term.scheduler().await(ahead);
                awaitLoss(survivors, place, place + steps, term.scheduler().since(startNanos));
            });
        } catch (TidemarkException e) {
            if (!mayLast(e)) {
                throw e;
            }
            return false;
        }
        later.subList(0, steps).clear();
        return true;
    }

    /** Throws if one of these snapshots stays for as long as it takes to read one. */
    private void awaitLoss(Survivors survivors, int from, int to, Duration timeOfARead) {
        for (int place = from; place < to; place++) {
            for (int looks = 0; lossOf(place, survivors).isEmpty(); looks++) {
                if (looks == LOOKS_FOR_A_LOSS) {
                    throw ErrorCode.NOT_READY.error("An earlier snapshot can still be followed");
                }
                term.scheduler().sleep(timeOfARead.dividedBy(LOOKS_FOR_A_LOSS));
                survivors.lookAgain(look());
            }
            workers.noteProgress().run();
        }
    }

    private SourceHead look() {
        return term.node()
                .sources()
                .look(Objects.requireNonNull(term.state().following()).source())
                .seenBy(term.state());
    }

    /** Whether trying again at once could meet the same error. It does not say whose fault that is. */
    static boolean mayLast(TidemarkException e) {
        return e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.REFUSED;
    }

    private @Nullable SourceSnapshot position() {
        return Objects.requireNonNull(term.state().following()).position();
    }
}
