package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a table to a snapshot by comparing all of that one's files with its own, and so needs nothing of any earlier snapshot. That
 * is how a table is taken in, and how it goes on after a gap, a rollback or a repair. One thread at a time uses it.
 */
final class Reconciler {
    /** So many take a moment. Such tasks are spread over all workers, and do not wait for slots that footers have taken. */
    private static final double ENTRIES_OF_A_QUICK_TASK = 5_000;

    private static final int LISTING_TASKS_AT_ONCE = 256;
    private static final double ENTRIES_AT_ONCE = 320_000;

    /**
     * The ids of files that are not to be kept as they are.
     *
     * @param afresh they are taken in again
     * @param toBind they are bound again, whatever the rules were
     */
    record Doubts(Set<Long> afresh, Set<Long> toBind) {
        static final Doubts NONE = new Doubts(Set.of(), Set.of());
    }

    private final Term term;
    private final FileRoom room;
    private final Workers workers;
    private final Footers footers;
    private final Recorder recorder;
    private final OutdatedSnapshots outdated;

    /** What a try before this one had staged, until a round is recorded. */
    private @Nullable Intake earlierTry;

    Reconciler(
            Term term, FileRoom room, Workers workers, Footers footers, Recorder recorder, OutdatedSnapshots outdated) {
        this.term = term;
        this.room = room;
        this.workers = workers;
        this.footers = footers;
        this.recorder = recorder;
        this.outdated = outdated;
    }

    /** The snapshot whose take-in a try before this one had begun. Its staged files are used again. */
    OptionalLong findEarlierTry(Supplier<List<TableState>> rivals) {
        earlierTry = StagedFiles.earlierTry(term, rivals);
        return earlierTry == null
                ? OptionalLong.empty()
                : OptionalLong.of(earlierTry.plan().snapshotId());
    }

    /** @param lastCheck runs just before the record, and may refuse it */
    void reconcile(SourceHead head, Turn turn, Doubts doubts, Runnable lastCheck) {
        reconcile(head, turn, () -> entriesOf(turn.snapshot(), head.layoutFor(term.state())), doubts, lastCheck);
    }

    void reconcile(SourceHead head, Turn turn, Supplier<Listing> entries, Doubts doubts, Runnable lastCheck) {
        try (RoundPin pin = new RoundPin(term, isFirstWithTail());
                TailKeys keys = new TailKeys(term, workers, pin)) {
            reconcile(head, turn, entries.get(), doubts, keys, lastCheck);
        }
    }

    /** All its equality deletes go to the tail, so their keys are copied while its footers are read. */
    private boolean isFirstWithTail() {
        return position() == null && term.state().header().level() >= SnapshotsFollowed.LEVEL_OF_TAILS;
    }

    private void reconcile(
            SourceHead head, Turn next, Listing entries, Doubts doubts, TailKeys keys, Runnable lastCheck) {
        TableState state = term.state();
        long most = mostFiles();
        PassedSteps passed = recorder.passed(head, List.of(next.anew()), 0);
        StaleFiles stale = new StaleFiles(term.node(), state);
        boolean otherRules = position() instanceof SourceSnapshot position && !head.bindsAsAt(position);
        try (StagedFiles staged = staging(
                head, next.snapshot(), entries.files() - state.files().live().files())) {
            PassedSteps.NewFiles newFiles = passed.newFiles(most, staged::add);
            EntrySieve sieve = new EntrySieve(
                    state,
                    same -> {
                        List<LiveFiles.Entry> plain = same.stream()
                                .filter(entry -> !doubts.afresh.contains(entry.id())
                                        && !doubts.toBind.contains(entry.id())
                                        && !(otherRules && stale.mayBeRebound(entry, head)))
                                .toList();
                        return Difference.minus(plain, stale.overwritten(plain), LiveFiles.Entry::id);
                    },
                    newFiles::add);
            entries.reader().accept(some -> {
                sieve.add(some);
                requireRoom(most, sieve.restOfSnapshot(), 0);
            });
            if (isFirstWithTail()) {
                keys.begin(
                        head.layoutFor(state),
                        sieve.restOfSnapshot().stream()
                                .filter(SourceFile::deletesByEquality)
                                .toList());
            }
            Turn turn = newFiles.finish();
            List<SourceFile> rest = Stream.concat(sieve.restOfSnapshot().stream(), staged.finish().stream())
                    .toList();
            requireRoom(most, rest, sieve.filesInRestOfTable());
            room.during(rest.stream().filter(SourceFile::holdsRows).count(), () -> {
                reconcileRest(head, turn, rest, sieve.restOfTable().toList(), doubts, staged.pages(), keys, lastCheck);
                earlierTry = null;
                return true;
            });
        }
    }

    private void reconcileRest(
            SourceHead head,
            Turn turn,
            List<SourceFile> entries,
            List<LiveFiles.Entry> had,
            Doubts doubts,
            int stagedPages,
            TailKeys keys,
            Runnable lastCheck) {
        SourceSnapshot snapshot = turn.snapshot();
        term.node().metrics().counter(Follower.FULL_COMPARISONS).increment();
        boolean ordered = turn.next().isRenumbered();
        List<SourceFile> all = entries.stream()
                .sorted(Comparator.comparingLong(file ->
                        ordered && file.holdsRows() ? 0 : file.provenance().sequence()))
                .toList();

        List<LiveFiles.Entry> kept = Difference.minus(
                had, Difference.minus(had, LiveFiles.Entry::key, all, SourceFile::key), entry -> entry);
        StaleFiles stale = new StaleFiles(term.node(), term.state());
        kept = kept.stream()
                .filter(entry -> !doubts.afresh.contains(entry.id()))
                .toList();
        kept = Difference.minus(kept, stale.overwritten(kept), entry -> entry);

        SourceSnapshot position = position();
        boolean otherRules = position != null && !head.bindsAsAt(position);
        List<LiveFiles.Entry> doubted = kept.stream()
                .filter(entry -> doubts.toBind.contains(entry.id()) || (otherRules && stale.mayBeRebound(entry, head)))
                .toList();
        footers.read(
                head,
                Difference.minus(
                        all, SourceFile::key, Difference.minus(kept, doubted, entry -> entry), LiveFiles.Entry::key)
                        .stream());
        List<LiveFiles.Entry> rebound = stale.rebound(doubted, entry -> footers.of(entry.key()));
        kept = Difference.minus(kept, rebound, entry -> entry);

        List<SourceFile> removed = Difference.minus(had, kept, entry -> entry).stream()
                .map(entry -> new SourceFile(entry.location(), 0, 0, entry.provenance(), Map.of(), null))
                .toList();
        Difference difference =
                new Difference(Difference.minus(all, SourceFile::key, kept, LiveFiles.Entry::key), removed, List.of());
        if (difference.growth() > 0 && room.mostFiles() == 0) {
            throw room.refuse("follow a snapshot that has more files");
        }
        boolean again = position != null && position.id() == snapshot.id();
        if (!rebound.isEmpty() || (otherRules && again && !removed.isEmpty())) {
            outdated.addAllFollowed();
        }
        recorder.recordWhole(head, turn, difference, stagedPages, keys, lastCheck);
    }

    private StagedFiles staging(SourceHead head, SourceSnapshot snapshot, long files) {
        String layout = head.layoutFor(term.state());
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

    /** A few tasks at a time, and the oldest parts first, so that a later snapshot's list mostly begins in the same way. */
    Listing entriesOf(SourceSnapshot snapshot, String layout) {
        long most = mostFiles();
        int slots = term.board().slots();
        boolean divided = term.state().header().level() >= SourcePart.LEVEL_OF_RANGES;
        List<SourcePart> parts =
                workers.run(new ListParts(layout, snapshot.listing(), divided ? slots : 0), true).list().stream()
                        .sorted(Comparator.comparingLong(SourcePart::sequence))
                        .toList();
        // A task that has stopped early has read too much, so its list is refused.
        long stopAt = (most + 1) * ReadParts.WEIGHT_OF_A_FILE;
        double perTask = ListParts.entriesPerTask(parts, slots);
        boolean quick = parts.stream().allMatch(part -> Math.max(perTask, part.files()) <= ENTRIES_OF_A_QUICK_TASK);
        List<ReadParts> tasks = Groups.packed(parts, part -> part.files() / perTask).stream()
                .map(group -> new ReadParts(layout, group, stopAt))
                .toList();
        double entriesAtOnce = Math.clamp(most / 2.0, ListParts.MOST_ENTRIES_PER_TASK, ENTRIES_AT_ONCE);
        List<List<ReadParts>> rounds = Groups.packed(
                tasks,
                task -> Math.max(
                        task.parts().stream().mapToDouble(SourcePart::files).sum() / entriesAtOnce,
                        1.0 / LISTING_TASKS_AT_ONCE));
        return new Listing(
                parts.stream()
                        .filter(part -> !part.deletes())
                        .mapToLong(SourcePart::files)
                        .sum(),
                taker -> {
                    for (List<ReadParts> round : rounds) {
                        try (Workers.Begun<ReadParts.Entries> begun =
                                workers.begin(round, quick || tasks.size() == 1)) {
                            // Footers are read as soon as the first entries are here.
                            for (int task = 0; task < round.size(); task++) {
                                List<SourceFile> entries = begun.result(task).list();
                                requireRoom(most, entries, 0);
                                taker.accept(entries);
                            }
                        }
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
        return loose + Math.max(Footers.QUICK + loose / 4, room.mostFiles() * (secondTry ? 2 : 3) / 4);
    }

    private @Nullable SourceSnapshot position() {
        return Objects.requireNonNull(term.state().following()).position();
    }
}
