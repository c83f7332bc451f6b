package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.change.PathsSpelled;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a table to one of its source's snapshots. One thread at a time uses it. */
final class Mirror {
    private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
    private static final int MOST_STEPS = 128;
    private static final double ENTRIES_PER_TASK = 20_000;

    static final int FOOTERS_PER_TASK = PackedFiles.MOST_FILES;
    private static final int LISTING_TASKS_AT_ONCE = 16;
    private static final int FILES_LOOKED_AT_AT_ONCE = 1 << 18;
    private static final int QUICK_FOOTERS = 256;

    private static final int TRIES_BEFORE_A_LEAD = 2;
    private static final int TRIES_IN_A_LEAD = 3;
    private static final int LOOKS_FOR_A_LOSS = 4;

    private static final long FIRST_LEAD = 1_000;
    private static final long LONGEST_LEAD = 1_000_000;

    private final Term term;
    private final FileRoom room;
    private final Workers workers;
    private final IndexedDeletes indexedDeletes;
    private final DoubtedDeletes doubts = new DoubtedDeletes();
    private final PassingOver passing;
    private final OutdatedSnapshots outdated;

    /** Kept until a round is recorded, so that one that has to start again does not read them all again. */
    private final Map<SourceFile.Key, ParquetSource> footers = new HashMap<>();

    /** The columns of the equality deletes in the last round that had any, if they took a long read with no index. */
    private volatile Set<List<Integer>> costlyKeys = Set.of();

    /** Whether a comparison may leave its deletes for later. */
    private boolean mayDefer;

    /** What a try before this one had staged, until a round is recorded. */
    private @Nullable Intake earlierTry;

    /** Whether the source's cleanup took every snapshot of the last try, up to the newest. */
    private boolean outrun;

    /** Whether the footers are those of the round after the one that is being recorded. */
    private boolean footersAreAhead;

    private Runnable beforeRecording = () -> {};

    /** The ids of files that a comparison binds again, whatever the rules were. */
    private Set<Long> doubtedBindings = Set.of();

    private String layoutOfFooters = "";

    /** The likely next round's changes, which are found during the one before. */
    private Workers.@Nullable Begun<FindChanges.Differences> nextChanges;

    /** How many instants other jobs may take while one task finds deletes. */
    private long lead = FIRST_LEAD;

    Mirror(Term term, FileRoom room, OutdatedSnapshots outdated, Runnable noteProgress) {
        this.outdated = outdated;
        this.room = room;
        this.term = term;
        this.workers = new Workers(term, noteProgress);
        this.indexedDeletes = new IndexedDeletes(term, workers, doubts);
        this.passing = new PassingOver(term.node().store(), term.scheduler(), this::retention);
    }

    /** A table that could not be read yet has promised no snapshot. */
    private Duration retention() {
        return position() == null || Following.lacksDeletes(term.state())
                ? Duration.ZERO
                : Duration.ofSeconds(term.state().header().retention().instantSeconds());
    }

    /** Follows each snapshot up to the current one. Those that cannot be read, or no longer, are passed over. */
    void reach(SourceHead head) {
        SourceSnapshot position = Objects.requireNonNull(position());
        // What changed says nothing of files that have moved, or that are now read by other rules.
        boolean stale = position.id() != SourceSnapshot.NO_ID
                && (head.mayHaveDroppedFiles(position) || !(head.stillHas(position) && head.bindsAsAt(position)));
        List<Turn> pending = stale ? pendingFromPosition(head) : pendingAfter(head);
        if (stale || (outrun && !pending.isEmpty())) {
            resume(head, pending, Set.of());
        }
        int mostSteps = MOST_STEPS;
        while (!pending.isEmpty()) {
            List<Turn> steps = List.copyOf(pending.subList(0, Math.min(mostSteps, pending.size())));
            int followed;
            int fewerSteps = Math.ceilDiv(steps.size(), 2);
            try {
                followed = advance(head, steps, pending);
            } catch (TidemarkException e) {
                if (!mayLast(e)) {
                    throw e;
                }
                followed = 0;
                // A cleanup takes the oldest first, and would go on during a search by halves.
                fewerSteps = e instanceof MissingObjectException ? 1 : fewerSteps;
            }

            pending.subList(0, followed).clear();
            mostSteps = followed == 0 ? fewerSteps : Math.min(MOST_STEPS, 2 * mostSteps);
            if (followed == 0 && steps.size() == 1) {
                resume(head, pending, Set.of());
            }
        }
    }

    /** Returns whether it has completed the take-in of an earlier snapshot. */
    private boolean resumeTakeIn(SourceHead head) {
        earlierTry = StagedFiles.earlierTry(term);
        return earlierTry != null
                && head.find(earlierTry.plan().snapshotId()).orElse(null) instanceof SourceSnapshot begun
                && begun.id() != head.current().id()
                && passing.tryFirst(begun.id(), () -> reconcile(head, Lineage.first(head, begun)))
                        .isEmpty();
    }

    /** Whether the next round would read the key columns again, while an index is being built that spares it that. */
    boolean gainsByWaiting() {
        return IndexedDeletes.willServe(term.state(), costlyKeys);
    }

    /**
     * Takes the current snapshot in. If its equality deletes would cost a long read of the key columns, it leaves them out, since
     * the build of an index is about to read those too. A table that still lacks those deletes begins again at its next snapshot.
     */
    void takeIn(SourceHead head) {
        mayDefer = true;
        try {
            if (position() != null) {
                beginAnew(head);
            } else if (!resumeTakeIn(head)) {
                passing.end();
                reconcile(head, Lineage.current(head));
            }
        } finally {
            mayDefer = false;
            passing.end();
        }
    }

    /** A comparison opens no file that the table has, so it would not notice those that a snapshot lacks. */
    private void beginAnew(SourceHead head) {
        List<Turn> pending = pendingAfter(head);
        Survivors survivors = new Survivors(workers, term.node().store(), layoutOf(head), pending);
        for (int place = 0;
                pending.size() > 1 && survivors.missingFileOf(place).orElse(null) instanceof String location;
                place++) {
            passing.noteMissing(location);
            pending.removeFirst();
        }
        resume(head, pending, Set.of());
    }

    /** Brings what {@link #takeIn} left out, or begins again at a later snapshot if the source no longer has that. */
    void applyFirstDeletes(SourceHead head) {
        lookAhead(head, Objects.requireNonNull(position()), pendingAfter(head));
        resume(head, pendingFromPosition(head), Set.of());
    }

    /** Takes some files in afresh. Of the snapshots that had them, only the last is followed again. */
    void retake(SourceHead head, Set<Long> fileIds) {
        resume(head, pendingFromPosition(head), fileIds);
        new Retaken(fileIds, term.state()).expire(term);
    }

    /** A file that gives the same values stays as it is. If another does not, all earlier snapshots are outdated. */
    void bindAgain(SourceHead head, Set<Long> fileIds) {
        doubtedBindings = fileIds;
        try {
            resume(head, pendingFromPosition(head), Set.of());
        } finally {
            doubtedBindings = Set.of();
        }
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
                .ifPresent(again -> pending.addFirst(new Turn(again, last.timeMillis(), false)));
        return withTodaysTypes(head, pending);
    }

    /** The ids of the live files that were restored or touched, and have no digest. */
    Set<Long> changedFiles() {
        StaleFiles stale = new StaleFiles(term.node(), term.state());
        return live().gather(Gatherers.windowFixed(FILES_LOOKED_AT_AT_ONCE))
                .flatMap(some -> stale.unproven(some).stream())
                .map(LiveFiles.Entry::id)
                .collect(Collectors.toSet());
    }

    /**
     * For a table that has reached the current snapshot, and differs from it.
     *
     * @param entries the snapshot's, from a census
     * @param replaced the ids of files to take in afresh
     */
    void mend(SourceHead head, Listing entries, Set<Long> replaced) {
        long sinceMillis = term.state().snapshots().lastEntry().getValue().timeMillis();
        reconcile(head, new Turn(head.current(), sinceMillis, false), entries, replaced);
        new Retaken(replaced, term.state()).expire(term);
    }

    /** Once for each table, which is new or has reached the current snapshot. No file is indexed again. */
    void learnSpellings(SourceHead head) {
        learnSpellings(head, head.current());
    }

    private void learnSpellings(SourceHead head, SourceSnapshot snapshot) {
        Map<SourceFile.Key, Deque<Long>> ids = new HashMap<>();
        live().forEach(entry ->
                ids.computeIfAbsent(entry.key(), _ -> new ArrayDeque<>(1)).add(entry.id()));
        Map<Long, Long> spellings = new TreeMap<>();
        List<SourceFile> entries = new ArrayList<>();
        if (!ids.isEmpty()) {
            entriesOf(snapshot, head.layout(true)).reader().accept(entries::addAll);
        }
        for (SourceFile file : entries) {
            Provenance provenance = file.provenance();
            if (ids.get(new SourceFile.Key(file.location(), null, provenance.withSpelling(0)))
                            instanceof Deque<Long> same
                    && same.poll() instanceof Long id
                    && provenance.spelling() != 0) {
                spellings.put(id, provenance.spelling());
            }
        }
        term.record(new PathsSpelled(spellings, null));
    }

    /** Takes on the exact head's spelling of the files that this snapshot has. No file is indexed again. */
    void respell(SourceHead inexact, SourceHead exact, SourceSnapshot snapshot) {
        if (!Objects.requireNonNull(term.state().following()).spelled()) {
            learnSpellings(inexact, snapshot);
        }
        TableState state = term.state();
        FilesByLocation held = new FilesByLocation(state.files(), FileQuery.without(FileTrait.REMOVED));
        Map<Long, Long> spellings = new TreeMap<>();
        entriesOf(snapshot, layoutOf(exact)).reader().accept(entries -> {
            for (SourceFile file : entries) {
                long earlier = exact.inexactSpellingOf(file);
                if (file.holdsRows() && file.provenance().spelling() != earlier) {
                    held.at(file.location())
                            .map(DataFile::id)
                            .filter(id -> !spellings.containsKey(id)
                                    && file.provenance().withSpelling(earlier).equals(state.provenanceOf(id)))
                            .findFirst()
                            .ifPresent(id -> spellings.put(id, file.provenance().spelling()));
                }
            }
            state.requireListable(spellings.size());
        });
        term.record(new PathsSpelled(spellings, exact.memory()));
    }

    private String layoutOf(SourceHead head) {
        return head.layout(Objects.requireNonNull(term.state().following()).spelled());
    }

    /**
     * Compares the table with the first of these snapshots that can be read, and takes it and those before off the list.
     *
     * @param changed the ids of files to take in afresh
     */
    private void resume(SourceHead head, List<Turn> pending, Set<Long> changed) {
        Survivors survivors = new Survivors(workers, term.node().store(), layoutOf(head), pending);
        passing.keepOnly(pending.stream().map(turn -> turn.snapshot().id()).collect(Collectors.toSet()));
        List<String> reasons = new ArrayList<>();
        int overtaken = 0;
        int lastTried = 0;
        try {
            if (outrun && pending.size() > 1) {
                outrun = false;
                if (getAhead(head, pending.subList(1, pending.size()), changed, survivors, 0, pending.size())) {
                    pending.clear();
                }
            }
            for (int place = 0; !pending.isEmpty() && place == reasons.size(); place++) {
                Turn turn = place == 0
                        ? pending.removeFirst()
                        : pending.removeFirst().withGap();
                Runnable follow = () -> reconcile(head, turn, entriesOf(turn.snapshot(), layoutOf(head)), changed);
                if (pending.isEmpty()) {
                    outrun = overtaken > 0;
                    passing.tryLast(turn.snapshot().id(), follow);
                    outrun = false;
                } else if (place > 0 && lossOf(place, survivors).orElse(null) instanceof String loss) {
                    reasons.add(loss);
                } else if (overtaken >= TRIES_BEFORE_A_LEAD
                        && getAhead(head, pending, changed, survivors, place, TRIES_IN_A_LEAD * (place - lastTried))) {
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
            SourceHead head, List<Turn> later, Set<Long> changed, Survivors survivors, int place, int wantedSteps) {
        int steps = Math.min(wantedSteps, later.size());
        Turn turn = later.get(steps - 1).withGap();
        long startNanos = term.scheduler().nanoTime();
        beforeRecording = () -> {
            inspectAhead(head);
            awaitLoss(survivors, place, place + steps, term.scheduler().since(startNanos));
        };
        try {
            lookAhead(head, turn.snapshot(), later.subList(steps, later.size()));
            reconcile(head, turn, entriesOf(turn.snapshot(), layoutOf(head)), changed);
        } catch (TidemarkException e) {
            footersAreAhead = false;
            if (!mayLast(e)) {
                throw e;
            }
            return false;
        } finally {
            beforeRecording = () -> {};
        }
        later.subList(0, steps).clear();
        return true;
    }

    /** Once a lead is recorded, the cleanup is about to take the next round's files. */
    private void inspectAhead(SourceHead head) {
        if (nextChanges != null) {
            inspect(
                    head,
                    nextChanges.results(() -> false).getFirst().list().stream().flatMap(step -> step.added().stream()));
            footersAreAhead = true;
        }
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

    /** By what changed. Returns how many it followed: none if that is too much for one task, or may bring a row back. */
    private int advance(SourceHead head, List<Turn> steps, List<Turn> pending) {
        List<Difference> differences = resultOf(findChanges(head, Objects.requireNonNull(position()), steps));
        differences = differences.subList(0, indexedDeletes.stepsThatFit(differences));
        if (differences.isEmpty()
                || outgrowsHeap(differences)
                || LiveFiles.of(term.state()).haveAnyAddedBy(differences)) {
            return 0;
        }
        lookAhead(
                head,
                steps.get(differences.size() - 1).snapshot(),
                pending.subList(differences.size(), pending.size()));
        List<SourceFile> added = differences.stream()
                .flatMap(difference -> difference.added().stream())
                .toList();
        try (RoundPin pin = new RoundPin(term, !added.stream().allMatch(SourceFile::holdsRows))) {
            inspect(head, added.stream());
            return follow(head, steps, differences, false, 0, pin) ? differences.size() : 0;
        }
    }

    private FindChanges findChanges(SourceHead head, SourceSnapshot from, List<Turn> steps) {
        return new FindChanges(
                layoutOf(head),
                Stream.concat(Stream.of(from), steps.stream().limit(MOST_STEPS).map(Turn::snapshot))
                        .toList());
    }

    private void lookAhead(SourceHead head, SourceSnapshot from, List<Turn> pending) {
        if (nextChanges != null) {
            nextChanges.close();
        }
        nextChanges = pending.isEmpty() || !head.stillHas(from)
                ? null
                : workers.begin(List.of(findChanges(head, from, pending)), true);
    }

    private List<Difference> resultOf(FindChanges task) {
        try (Workers.Begun<FindChanges.Differences> begun = nextChanges) {
            nextChanges = null;
            if (begun != null && begun.tasks().equals(List.of(task))) {
                return begun.results(() -> false).getFirst().list();
            }
        } catch (TidemarkException perhapsLongAgo) {
            LOG.debug("Changes are sought again. {}", perhapsLongAgo.getMessage());
        }
        return workers.run(task, true).list();
    }

    private void reconcile(SourceHead head, Turn turn) {
        reconcile(head, turn, entriesOf(turn.snapshot(), layoutOf(head)), Set.of());
    }

    private boolean outgrowsHeap(List<Difference> differences) {
        return differences.stream()
                                .mapToLong(step -> dataFilesIn(step.added()) - dataFilesIn(step.removed()))
                                .sum()
                        > 0
                && room.mostFiles() == 0;
    }

    private static long dataFilesIn(List<SourceFile> entries) {
        return entries.stream().filter(SourceFile::holdsRows).count();
    }

    /** A few tasks at a time, and the oldest parts first, so that a later snapshot's list mostly begins in the same way. */
    private Listing entriesOf(SourceSnapshot snapshot, String layout) {
        long most = mostFiles();
        List<SourcePart> parts = workers.run(new ListParts(layout, snapshot.listing()), true).list().stream()
                .sorted(Comparator.comparingLong(SourcePart::sequence))
                .toList();
        // A task that has stopped early has read too much, so its list is refused.
        long stopAt = (most + 1) * ReadParts.WEIGHT_OF_A_FILE;
        List<ReadParts> tasks = Groups.packed(parts, part -> part.files() / ENTRIES_PER_TASK).stream()
                .map(group -> new ReadParts(layout, group, stopAt))
                .toList();
        int atOnce = Math.clamp(most / (long) ENTRIES_PER_TASK / 2, 1, LISTING_TASKS_AT_ONCE);
        return new Listing(
                parts.stream()
                        .filter(part -> !part.deletes())
                        .mapToLong(SourcePart::files)
                        .sum(),
                taker -> {
                    for (List<ReadParts> some : Groups.ofSize(tasks, atOnce)) {
                        List<SourceFile> entries = workers.runAll(some, tasks.size() == 1).stream()
                                .flatMap(read -> read.list().stream())
                                .toList();
                        requireRoom(most, entries, 0);
                        taker.accept(entries);
                    }
                });
    }

    private static void requireRoom(long most, List<SourceFile> entries, long filesOfTable) {
        if (entries.stream().mapToLong(ReadParts::weightOf).sum() + filesOfTable > most * ReadParts.WEIGHT_OF_A_FILE) {
            throw ErrorCode.TOO_LARGE.error("Cannot follow a snapshot that needs a look at over " + most
                    + " files at once: they would not fit the smallest server's heap beside the open tables."
                    + " Give every server more memory, about 6 KiB for each file, or compact the source.");
        }
    }

    /** A followed file takes more heap than an imported one. A start that a sequencer did not survive may have been too much. */
    private long mostFiles() {
        boolean secondTry = position() == null
                && term.state().leader().lastTakeover() instanceof Leader.Takeover last
                && !last.handedOver();
        FileSet files = term.state().files();
        // Loose files are in the heap already, and some room is always left for the delete files of a table that is
        // here.
        long loose = files.loose().size();
        return loose + Math.max(QUICK_FOOTERS + loose / 4, room.mostFiles() * (secondTry ? 2 : 3) / 4);
    }

    /** By comparing all of a snapshot's files with the table's. It needs nothing of any earlier snapshot. */
    private void reconcile(SourceHead head, Turn turn, Listing entries, Set<Long> changed) {
        TableState state = term.state();
        long most = mostFiles();
        StaleFiles stale = new StaleFiles(term.node(), state);
        boolean otherRules = position() instanceof SourceSnapshot position && !head.bindsAsAt(position);
        try (StagedFiles staged = staging(
                head, turn.snapshot(), entries.files() - state.files().live().files())) {
            EntrySieve sieve = new EntrySieve(
                    state,
                    same -> {
                        List<LiveFiles.Entry> plain = same.stream()
                                .filter(entry -> !changed.contains(entry.id())
                                        && !doubtedBindings.contains(entry.id())
                                        && !(otherRules && stale.mayBeRebound(entry, head)))
                                .toList();
                        return Difference.minus(plain, stale.overwritten(plain), LiveFiles.Entry::id);
                    },
                    staged::add);
            entries.reader().accept(some -> {
                sieve.add(some);
                requireRoom(most, sieve.restOfSnapshot(), 0);
            });
            List<SourceFile> rest = Stream.concat(sieve.restOfSnapshot().stream(), staged.finish().stream())
                    .toList();
            requireRoom(most, rest, sieve.filesInRestOfTable());
            room.during(dataFilesIn(rest), () -> {
                reconcileRest(head, turn, rest, sieve.restOfTable().toList(), changed, staged.pages());
                return true;
            });
        }
    }

    private StagedFiles staging(SourceHead head, SourceSnapshot snapshot, long files) {
        String layout = layoutOf(head);
        String rules = UUID.nameUUIDFromBytes((layout + head.schema()).getBytes(StandardCharsets.UTF_8))
                .toString();
        return new StagedFiles(
                term,
                workers,
                room,
                new Intake.Plan(snapshot.id(), rules, files),
                term.state().files().intakeOf(Intake.FOLLOWER) instanceof Intake own ? own : earlierTry,
                some -> new InspectFiles(
                        layout, head.schema(), some, term.state().id()));
    }

    private void reconcileRest(
            SourceHead head,
            Turn turn,
            List<SourceFile> entries,
            List<LiveFiles.Entry> had,
            Set<Long> changed,
            int stagedPages) {
        SourceSnapshot snapshot = turn.snapshot();
        term.node().metrics().counter(Follower.FULL_COMPARISONS).increment();
        List<SourceFile> all = entries.stream()
                .sorted(Comparator.comparingLong(file -> file.provenance().sequence()))
                .toList();

        List<LiveFiles.Entry> kept = Difference.minus(
                had, Difference.minus(had, LiveFiles.Entry::key, all, SourceFile::key), entry -> entry);
        StaleFiles stale = new StaleFiles(term.node(), term.state());
        kept = kept.stream().filter(entry -> !changed.contains(entry.id())).toList();
        kept = Difference.minus(kept, stale.overwritten(kept), entry -> entry);

        SourceSnapshot position = position();
        boolean otherRules = position != null && !head.bindsAsAt(position);
        List<LiveFiles.Entry> doubted = kept.stream()
                .filter(entry ->
                        doubtedBindings.contains(entry.id()) || (otherRules && stale.mayBeRebound(entry, head)))
                .toList();
        inspect(
                head,
                Difference.minus(
                        all, SourceFile::key, Difference.minus(kept, doubted, entry -> entry), LiveFiles.Entry::key)
                        .stream());
        List<LiveFiles.Entry> rebound =
                stale.rebound(doubted, entry -> Objects.requireNonNull(footers.get(entry.key())));
        kept = Difference.minus(kept, rebound, entry -> entry);

        List<SourceFile> removed = Difference.minus(had, kept, entry -> entry).stream()
                .map(entry -> new SourceFile(entry.location(), 0, 0, entry.provenance(), Map.of(), null))
                .toList();
        Difference difference =
                new Difference(Difference.minus(all, SourceFile::key, kept, LiveFiles.Entry::key), removed, List.of());
        if (outgrowsHeap(List.of(difference))) {
            throw room.refuse("follow a snapshot that has more files");
        }
        boolean again = position != null && position.id() == snapshot.id();
        if (!rebound.isEmpty() || (otherRules && again && !removed.isEmpty())) {
            outdated.addAllFollowed();
        }
        try (RoundPin pin = new RoundPin(term, false)) {
            follow(head, List.of(turn), List.of(difference), true, stagedPages, pin);
        }
    }

    /** The snapshots with these files hold values that the source does not read, or lack their dead rows. An instant never changes. */
    static final class Retaken extends ExpiryProof {
        private Retaken(Set<Long> fileIds, TableState state) {
            super(without(fileIds, state), state);
        }

        private static NavigableSet<Long> without(Set<Long> fileIds, TableState state) {
            NavigableSet<Long> sound = snapshotsThat(_ -> true, state);
            fileIds.stream()
                    .flatMap(id -> Stream.ofNullable(state.file(id)))
                    .filter(DataFile::removed)
                    .forEach(file -> lifeOf(file, sound).clear());
            return sound;
        }
    }

    /** The footers of the added files have been read. */
    private boolean follow(
            SourceHead head,
            List<Turn> steps,
            List<Difference> differences,
            boolean complete,
            int stagedPages,
            RoundPin pin) {
        Round round = new Round(term.state(), stagedPages);
        long previousId = position() instanceof SourceSnapshot position ? position.id() : SourceSnapshot.NO_ID;
        for (int i = 0; i < differences.size(); i++) {
            Turn turn = steps.get(i);
            round.addStep(
                    turn.asRecordedAfter(previousId),
                    turn.sinceMillis(),
                    differences.get(i),
                    file -> Objects.requireNonNull(footers.get(file.key())));
            previousId = turn.snapshot().id();
        }
        if (complete && head.tiesVectorsToEntries()) {
            round.requireOneEntryForEachVector();
        }
        if (round.deletions().isEmpty()
                && !(complete
                        && DeleteSearch.withDeadRows(round.before()).findAny().isPresent())) {
            record(round, round.change(null));
            return true;
        }
        List<SourceFile> equalities = DeleteSearch.added(round.deletions());
        boolean unindexed = !complete && !indexedDeletes.canServe(equalities);
        Job job = pin.job();
        doubts.begin();
        DeleteSearch search = new DeleteSearch(term, workers, job, layoutOf(head), round);
        List<DeleteSearch.Share> early = IndexedDeletes.debtFor(
                        job.snapshot(), complete && !Following.lacksDeletes(round.before()) ? List.of() : equalities)
                .map(search::divideUnindexed)
                .orElse(List.of());
        long earlyInstant = firstInstant(round, early.size() + 1);
        try (Workers.Begun<FindDeletes.Found> ahead =
                workers.begin(tasksFor(head, job, early, complete, earlyInstant), small(early))) {
            List<DeleteSearch.Share> shares =
                    search.divide(complete, deletes -> indexedDeletes.suspects(job, layoutOf(head), deletes));
            if (!equalities.isEmpty()) {
                costlyKeys = rowsToRead(shares) > fewRows() && !indexedDeletes.canServe(equalities)
                        ? IndexedDeletes.keysOf(equalities)
                        : Set.of();
            }
            if (mayDefer && !equalities.isEmpty() && costlyKeys.size() == 1) {
                record(round, round.withoutDeletes(equalities.getFirst().equalityIds()));
                return true;
            }
            long firstInstant = early.isEmpty() ? firstInstant(round, shares.size()) : earlyInstant;
            List<FindDeletes> tasks = tasksFor(head, job, shares, complete, firstInstant);
            search.logDoubts(doubts, firstInstant);
            CompletableFuture<Optional<SnapshotsFollowed.Doubted>> storing =
                    term.scheduler().fork(search::storeDoubts);
            // A scan that began during a build has had few slots, and most of it is still to come.
            BooleanSupplier overtaken =
                    () -> unindexed && shares.size() > term.board().slots() && indexedDeletes.canServe(equalities);
            Map<Long, VectorRef> vectors = new TreeMap<>();
            List<FindDeletes.Found> found = new ArrayList<>(workers.runAll(tasks, small(shares), overtaken));
            found.addAll(ahead.results(() -> false));
            for (FindDeletes.Found deletes : found) {
                // One step by name brings the whole vector of each file that it touches.
                if (!complete
                        && !deletes.revived().isEmpty()
                        && !(differences.size() == 1 && differences.getFirst().byName())) {
                    return false;
                }
                Map<Long, Long> renewed = new HashMap<>();
                deletes.revived().forEach(id -> renewed.put(id, round.renew(id)));
                deletes.vectors().forEach((id, vector) -> vectors.put(renewed.getOrDefault(id, id), vector));
            }
            SnapshotsFollowed.Doubted doubted = term.scheduler().await(storing).orElse(null);
            try {
                record(
                        round,
                        round.change(
                                vectors.isEmpty() && doubted == null
                                        ? null
                                        : new SnapshotsFollowed.Vectors(job.pin(), firstInstant, vectors, doubted)));
                doubts.recorded();
            } catch (TidemarkException e) {
                if (term.state().instant() >= firstInstant) {
                    lead = Math.min(LONGEST_LEAD, lead * 10);
                }
                throw e;
            }
            return true;
        }
    }

    private long firstInstant(Round round, int tasks) {
        return round.onlyBringsDeletes()
                ? round.before().snapshots().lastKey()
                : Math.ceilDiv(term.state().instant() + lead * Math.max(1, tasks), FIRST_LEAD) * FIRST_LEAD;
    }

    private List<FindDeletes> tasksFor(
            SourceHead head, Job job, List<DeleteSearch.Share> shares, boolean complete, long firstInstant) {
        return shares.stream()
                .map(share -> new FindDeletes(
                        layoutOf(head),
                        share.deletions(),
                        share.targets(),
                        complete,
                        firstInstant,
                        job.output(),
                        KnownDeletes.of(
                                job.snapshot(),
                                share.targets().stream().map(Target::file).toList())))
                .toList();
    }

    private boolean small(List<DeleteSearch.Share> shares) {
        return shares.size() == 1
                && rowsToRead(shares) <= fewRows()
                && shares.getFirst().deletions().stream()
                                .mapToLong(deletion -> deletion.file().rows())
                                .sum()
                        <= fewRows();
    }

    private static long rowsToRead(List<DeleteSearch.Share> shares) {
        return shares.stream()
                .flatMap(share -> share.targets().stream())
                .mapToLong(DeleteSearch::rowsToRead)
                .sum();
    }

    private long fewRows() {
        return 2 * term.settings().smallRunRows();
    }

    private void inspect(SourceHead head, Stream<SourceFile> listed) {
        List<SourceFile> added = listed.filter(SourceFile::holdsRows).toList();
        if (!layoutOf(head).equals(layoutOfFooters)) {
            footers.clear();
            layoutOfFooters = layoutOf(head);
        }
        // With no sequence number, a key may have passed to another file since the last try.
        footers.keySet().removeIf(key -> !footersAreAhead && key.provenance().sequence() == 0);
        footersAreAhead = false;
        footers.keySet().retainAll(added.stream().map(SourceFile::key).collect(Collectors.toSet()));
        List<SourceFile> unread =
                added.stream().filter(file -> !footers.containsKey(file.key())).toList();
        String packFor = position() == null ? term.state().id() : null;
        List<InspectFiles> tasks = Groups.ofSize(unread, FOOTERS_PER_TASK).stream()
                .map(files -> new InspectFiles(layoutOf(head), head.schema(), files, packFor))
                .toList();
        Iterator<SourceFile> files = unread.iterator();
        workers.runAll(tasks, unread.size() <= QUICK_FOOTERS)
                .forEach(inspected -> inspected
                        .list()
                        .forEach(footer -> footers.put(files.next().key(), footer)));
    }

    private void record(Round round, SnapshotsFollowed change) {
        beforeRecording.run();
        passing.confirm();
        term.record(change);
        earlierTry = null;
        if (!footersAreAhead) {
            footers.clear();
        }
    }

    private Stream<LiveFiles.Entry> live() {
        return LiveFiles.of(term.state()).matching(FileQuery.ANY);
    }
}
