package io.tidemark.engine.follow;

import io.tidemark.core.HeapAccount;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gathers what the next record of snapshots needs, stores its objects, and records it. A {@linkplain PlainSteps plain step} is read on
 * this server. Only what is too large for that, or may bring a row back, goes to workers. One thread at a time uses it.
 */
final class Recorder {
    private static final int STEPS_READ_AT_FIRST = 32;
    private static final Duration LONGEST_READ = Duration.ofSeconds(4);

    /** A record takes no further steps once their evidence fills this share of its account. */
    private static final int RECORDS_IN_THE_ACCOUNT = 4;

    private final Term term;
    private final FileRoom room;
    private final Workers workers;
    private final Footers footers;
    private final ReadsAhead reads;
    private final Runnable lastCheck;
    private final Level5 level5;

    /** Whether the last plain record had objects, so that the next had better take its pin while it reads. */
    private boolean expectsObjects;

    /** @param lastCheck runs just before each record, and may refuse it */
    Recorder(Term term, FileRoom room, Workers workers, Footers footers, ReadsAhead reads, Runnable lastCheck) {
        this.reads = reads;
        this.term = term;
        this.room = room;
        this.workers = workers;
        this.footers = footers;
        this.lastCheck = lastCheck;
        this.level5 = new Level5(term, workers);
    }

    /** By what changed. Returns how many of the turns it has followed: none if the first takes a comparison of all files. */
    int advance(SourceHead head, List<Turn> turns) {
        if (!hasTail()) {
            int followed = advanceOnWorkers(head, turns);
            return followed > 0 || turns.size() == 1
                    ? followed
                    : advance(head, turns.subList(0, Math.ceilDiv(turns.size(), 2)));
        }
        int followed = advancePlainly(head, turns);
        return followed > 0 ? followed : advanceOnWorkers(head, turns.subList(0, 1));
    }

    /** Reads what {@link #advance} will need after a snapshot, so that it is still known when the source has deleted it. */
    void readAhead(SourceHead head, SourceSnapshot from, List<Turn> turns) {
        if (hasTail() && head.stillHas(from)) {
            var _ = evidenceOf(head, from, turns);
        }
    }

    /**
     * @param difference from the table's files to all of the snapshot's, whose footers have been read
     * @param ownCheck runs just before the record, and may refuse it
     */
    void recordWhole(
            SourceHead head, Turn turn, Difference difference, int stagedPages, TailKeys keys, Runnable ownCheck) {
        Round round = new Round(term.state(), stagedPages);
        round.addStep(turn.anew(), difference, file -> footers.of(file.key()));
        if (head.tiesVectorsToEntries()) {
            round.requireOneEntryForEachVector();
        }
        SnapshotsFollowed change = withDeletes(head, round, true, keys).orElseThrow();
        ownCheck.run();
        record(change);
    }

    /** Returns how many of the turns it has followed. */
    int advancePlainly(SourceHead head, List<Turn> turns) {
        try (RoundPin pin = new RoundPin(term, expectsObjects)) {
            List<Evidence> evidence = evidenceOf(head, position(), turns);
            List<Turn> ordered = new ArrayList<>(turns);
            for (int i = 0; i < evidence.size(); i++) {
                PassedSteps passed = passed(head, turns, i);
                if (i > 0 && passed.mayBeNamed()) {
                    // Its name is counted from the instant of the one before, which only that one's record fixes.
                    evidence.subList(i, evidence.size()).clear();
                    break;
                }
                PassedSteps.Ordered step =
                        passed.order(evidence.get(i).difference().added());
                ordered.set(i, step.turn());
                evidence.set(i, evidence.get(i).adding(step.files()));
            }
            if (outgrowsHeap(evidence.stream().map(Evidence::difference).toList())
                    || !(PlainSteps.next(term.state(), ordered, evidence, readerOf(head), pin)
                                    .orElse(null)
                            instanceof PlainSteps.Recording recording)) {
                return 0;
            }
            expectsObjects = !recording.objects().isEmpty();
            Supplier<SnapshotsFollowed> named = reads.beginToName(recording.change());
            store(recording.objects());
            record(named);
            return recording.change().steps().size();
        }
    }

    /** For one of the table's next turns. */
    PassedSteps passed(SourceHead head, List<Turn> turns, int step) {
        SourceSnapshot before = step == 0
                ? Objects.requireNonNull(term.state().following()).position()
                : turns.get(step - 1).snapshot();
        return new PassedSteps(head, readerOf(head), hasTail() ? before : null, turns.get(step), this::wayOfReadsTo);
    }

    private Optional<NameClaims.Way> wayOfReadsTo(SnapshotInstants.Next next) {
        TableState state = term.state();
        if (state.header().level() >= SnapshotsFollowed.LEVEL_OF_CLAIMS) {
            NameClaims claims = new NameClaims(term.node().store(), state.paths());
            for (long from : SnapshotInstants.namesOfTheLast(state.snapshots())) {
                if (claims.wayTo(next, from).orElse(null) instanceof NameClaims.Way way) {
                    return Optional.of(way);
                }
            }
        }
        return Optional.empty();
    }

    /** Of the first steps, as far as they fit the heap together. */
    private List<Evidence> evidenceOf(SourceHead head, SourceSnapshot from, List<Turn> turns) {
        EvidenceReader reader = new EvidenceReader(term.node(), head.layoutFor(term.state()), head.schema());
        long bytesLeft = term.scheduler().heap().sizeOf(HeapAccount.SOURCE_CHANGES) / RECORDS_IN_THE_ACCOUNT;
        List<Evidence> evidence = new ArrayList<>();
        Deque<CompletableFuture<Optional<Evidence>>> begun = new ArrayDeque<>();
        // Later steps may be far larger, and are then left to the next record.
        AtomicLong spareBytes = new AtomicLong(2 * bytesLeft);
        long mostBytes = 0;
        while (evidence.size() < turns.size() && bytesLeft > 0) {
            // Large steps would not fit the heap side by side, so the first shows how large they are.
            long atOnce = evidence.isEmpty() ? STEPS_READ_AT_FIRST : Math.max(1, bytesLeft / Math.max(1, mostBytes));
            for (int step = evidence.size() + begun.size(); step < turns.size() && begun.size() < atOnce; step++) {
                SourceSnapshot before = step == 0 ? from : turns.get(step - 1).snapshot();
                SourceSnapshot after = turns.get(step).snapshot();
                boolean needed = step == 0;
                begun.add(term.scheduler()
                        .fork(() -> (reads.areExpected() ? reader.hurried() : reader)
                                .read(before, after)
                                .filter(read -> spareBytes.addAndGet(-read.heapBytes()) >= 0 || needed)));
            }
            int next = evidence.size();
            Supplier<Optional<Evidence>> again =
                    () -> new EvidenceReader(term.node().withoutCache(), reader.layout(), reader.schema())
                            .read(
                                    next == 0 ? from : turns.get(next - 1).snapshot(),
                                    turns.get(next).snapshot());
            if (!(unlessStalled(begun.remove(), again).orElse(null) instanceof Evidence read)) {
                break;
            }
            evidence.add(read);
            mostBytes = Math.max(mostBytes, read.heapBytes());
            bytesLeft -= read.heapBytes();
            workers.noteProgress().run();
        }
        return evidence;
    }

    /** A request that was lost in an outage may hang for long. A worker then takes the step, or with none it is read here once more. */
    private Optional<Evidence> unlessStalled(
            CompletableFuture<Optional<Evidence>> first, Supplier<Optional<Evidence>> again) {
        CompletableFuture<Optional<Evidence>> reading = first;
        boolean repeated = false;
        while (!term.scheduler().awaitDone(reading, LONGEST_READ)) {
            if (!term.lifetime().alive()) {
                throw Term.ended();
            }
            if (term.board().slots() > 0) {
                return Optional.empty();
            }
            if (!repeated) {
                repeated = true;
                reading = first.applyToEither(term.scheduler().fork(again), read -> read);
            }
        }
        return term.scheduler().await(reading);
    }

    /** With their twins, all at once. */
    private void store(Map<String, byte[]> objects) {
        Map<String, byte[]> copies = new TreeMap<>(objects);
        objects.forEach((location, bytes) -> copies.put(Twins.of(location), bytes));
        term.scheduler().map(List.copyOf(copies.entrySet()), Math.max(1, copies.size()), copy -> {
            term.node().store().put(copy.getKey(), copy.getValue());
            return copy;
        });
    }

    private int advanceOnWorkers(SourceHead head, List<Turn> turns) {
        List<SourceSnapshot> snapshots = Stream.concat(
                        Stream.of(position()), turns.stream().map(Turn::snapshot))
                .toList();
        List<Difference> differences = workers.run(new FindChanges(head.layoutFor(term.state()), snapshots), true)
                .list();
        if (differences.isEmpty()
                || outgrowsHeap(differences)
                || LiveFiles.of(term.state()).haveAnyAddedBy(differences)) {
            return 0;
        }
        List<SourceFile> added = differences.stream()
                .flatMap(difference -> difference.added().stream())
                .toList();
        try (RoundPin pin = new RoundPin(term, !added.stream().allMatch(SourceFile::holdsRows));
                TailKeys keys = new TailKeys(term, workers, pin)) {
            footers.read(head, added.stream());
            Round round = new Round(term.state(), 0);
            for (int i = 0; i < differences.size(); i++) {
                PassedSteps.Ordered step =
                        passed(head, turns, i).order(differences.get(i).added());
                round.addStep(step.turn(), differences.get(i).adding(step.files()), file -> footers.of(file.key()));
            }
            Optional<SnapshotsFollowed> change = withDeletes(head, round, false, keys);
            change.ifPresent(this::record);
            return change.isPresent() ? differences.size() : 0;
        }
    }

    /** Empty if the round has only what changed, and a row may live again. */
    private Optional<SnapshotsFollowed> withDeletes(SourceHead head, Round round, boolean complete, TailKeys keys) {
        String layout = head.layoutFor(term.state());
        DeleteSearch search = new DeleteSearch(term, workers, layout, readerOf(head), round, complete);
        // The level may have risen since a round of several steps began, and that one is finished as it began.
        return hasTail(round.before()) && round.steps().size() == 1
                ? new WorkerDeletes(workers, search).change(keys)
                : level5.change(search, keys.pin());
    }

    private void record(SnapshotsFollowed change) {
        record(reads.beginToName(change));
    }

    private void record(Supplier<SnapshotsFollowed> named) {
        SnapshotsFollowed change = named.get();
        lastCheck.run();
        term.record(change);
        footers.clear();
        workers.noteProgress().run();
    }

    private boolean outgrowsHeap(List<Difference> differences) {
        return differences.stream().mapToLong(Difference::growth).sum() > 0 && room.mostFiles() == 0;
    }

    private boolean hasTail() {
        return hasTail(term.state());
    }

    private static boolean hasTail(TableState state) {
        return state.header().level() >= SnapshotsFollowed.LEVEL_OF_TAILS;
    }

    private SourceReader readerOf(SourceHead head) {
        NodeContext node = term.node();
        return node.sources().reader(head.layoutFor(term.state()), node.store(), node.scheduler(), node.cache());
    }

    private SourceSnapshot position() {
        return Objects.requireNonNull(
                Objects.requireNonNull(term.state().following()).position());
    }
}
