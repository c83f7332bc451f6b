package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.IdSet;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.Naming;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some consecutive snapshots on their way into one record: which file gets which id, and what lives after each. */
final class Round {

    private record Newcomer(DataFile file, Provenance provenance, int step) {}

    /** Where equality deletes apply, and when. */
    private record Scope(
            int step, Deletion.Role role, @Nullable String partition) {}

    private final TableState before;
    private final int stagedPages;
    private final TableState withStaged;
    private final List<SnapshotsFollowed.Step> steps = new ArrayList<>();
    private final List<LiveFiles> liveAfter = new ArrayList<>();
    private final List<Deletion> deletions = new ArrayList<>();
    private final NavigableMap<Long, Newcomer> newcomers = new TreeMap<>();
    private final Map<Long, Integer> removedIn = new HashMap<>();
    private final NamedChanges named;
    private LiveFiles live;
    private boolean byName;

    /** @param stagedPages the first step adds their files */
    Round(TableState before, int stagedPages) {
        this.stagedPages = stagedPages;
        this.withStaged = before.with(before.files().adopting(Intake.FOLLOWER, stagedPages, 0, 0), before.indexes());
        this.before = before;
        this.named = new NamedChanges(before.tail().ofSource().vectorRows());
        this.live = LiveFiles.of(withStaged);
    }

    /**
     * Files get their ids in the order of the difference, or in a step that reads can name by their locations.
     *
     * @param footers of the added data files
     */
    void addStep(Turn turn, Difference found, Function<SourceFile, ParquetSource> footers) {
        Difference stated = turn.distance() > 0 ? PassedSteps.inOrder(found) : found;
        live.expect(Stream.of(stated.removed(), stated.added(), stated.standing())
                .flatMap(List::stream)
                .map(file -> file.referenced() instanceof String name ? Provenance.locationIn(name) : file.location()));
        byName = stated.byName();
        Difference difference = byName
                ? named.resolve(stated, name -> live.named(name).findFirst().map(entry -> target(entry.id())), footers)
                : stated;
        SnapshotsFollowed.Step step = new SnapshotsFollowed.Step(
                turn.asRecordedAfter(lastSnapshotId()),
                turn.sinceMillis(),
                new ArrayList<>(),
                new ArrayList<>(),
                steps.isEmpty() ? stagedPages : 0);
        if (turn.interim() && before.header().level() >= SourceHeads.LEVEL) {
            step = step.asInterim();
        }
        steps.add(
                before.header().level() >= SnapshotsFollowed.LEVEL_OF_TAILS
                        ? step.after(turn.distance(), turn.naming())
                        : step);

        for (SourceFile file : difference.removed()) {
            if (file.holdsRows()) {
                remove(live.at(file.location())
                        .filter(entry -> entry.provenance().equals(file.provenance()))
                        .findFirst()
                        .orElseThrow(() -> ErrorCode.INVALID.error(
                                "The source has removed " + file.location() + ", which it did not have")));
            } else {
                deletions.add(new Deletion(file, lastStep(), Deletion.Role.REMOVED));
            }
        }
        for (SourceFile file : difference.added()) {
            if (file.holdsRows()) {
                add(footers.apply(file), file.provenance());
            } else {
                deletions.add(new Deletion(file, lastStep(), Deletion.Role.ADDED));
            }
        }
        difference.standing().forEach(file -> deletions.add(new Deletion(file, lastStep(), Deletion.Role.STANDING)));
        liveAfter.add(live);
    }

    private long lastSnapshotId() {
        if (!steps.isEmpty()) {
            return steps.getLast().snapshot().id();
        }
        return Objects.requireNonNull(before.following()).position() instanceof SourceSnapshot position
                ? position.id()
                : SourceSnapshot.NO_ID;
    }

    /** The files with this name to which a file of position deletes applies. */
    Stream<Target> targetsOf(Deletion deletion, String name, DeleteRule rule) {
        return liveAfter(deletion.step())
                .named(name)
                .map(entry -> target(entry.id()))
                .filter(target -> deletion.appliesTo(target, rule));
    }

    /** The ids of the files that some of these equality deletes apply to, and some of them several times. */
    Stream<Long> reachedBy(List<Deletion> equalities, DeleteRule rule) {
        Map<Scope, Deletion> widest = new LinkedHashMap<>();
        for (Deletion deletion : equalities) {
            widest.merge(
                    new Scope(deletion.step(), deletion.role(), deletion.partition()),
                    deletion,
                    BinaryOperator.maxBy(Comparator.comparingLong(
                            each -> each.file().provenance().sequence())));
        }
        return widest.values().stream()
                .flatMap(deletion -> (deletion.role() == Deletion.Role.STANDING
                                ? addedIds().stream()
                                : liveAfter(deletion.step())
                                        .olderThan(deletion.file(), rule)
                                        .map(LiveFiles.Entry::id))
                        .filter(id -> deletion.appliesTo(target(id), rule)));
    }

    /** Whether these take equality deletes away from a file that stays. Only its keys can then tell if a row lives again. */
    boolean freesAFile(List<Deletion> some, DeleteRule rule) {
        return reachedBy(
                        some.stream()
                                .filter(deletion -> deletion.role() == Deletion.Role.REMOVED
                                        && deletion.file().deletesByEquality())
                                .toList(),
                        rule)
                .findAny()
                .isPresent();
    }

    /**
     * The record, from level 6 on.
     *
     * @param keys gives what is stored of a file of equality deletes, or nothing if they are to stay out of the tail
     */
    SnapshotsFollowed change(Function<Deletion, List<StoredKeys>> keys, SnapshotsFollowed.@Nullable Deletes deletes) {
        List<List<SnapshotsFollowed.Keys>> byStep = new ArrayList<>();
        steps.forEach(_ -> byStep.add(new ArrayList<>()));
        for (Deletion deletion : deletions) {
            if (deletion.file().deletesByEquality() && deletion.role() != Deletion.Role.REMOVED) {
                for (StoredKeys stored : keys.apply(deletion)) {
                    byStep.get(deletion.step())
                            .add(new SnapshotsFollowed.Keys(
                                    stored.keys(),
                                    stored.columns(),
                                    deletion.file().provenance().sequence(),
                                    deletion.partition(),
                                    deletion.role() == Deletion.Role.STANDING));
                }
            }
        }
        return new SnapshotsFollowed(
                IntStream.range(0, steps.size())
                        .mapToObj(i -> steps.get(i).with(byStep.get(i)))
                        .map(step ->
                                step.distance() == SnapshotInstants.ANEW && renewsAFile(step) ? step.unnamed() : step)
                        .toList(),
                null,
                null,
                deletes);
    }

    /** Reads have had such a file in its old place, and perhaps with other rows. */
    private boolean renewsAFile(SnapshotsFollowed.Step step) {
        return step.naming() instanceof Naming naming
                && naming.passed() > 0
                && step.removed().stream()
                        .map(this::target)
                        .anyMatch(old -> live.at(old.file().source().location())
                                .anyMatch(now -> now.id() > old.file().id()
                                        && now.provenance().equals(old.provenance())));
    }

    /** Deletes find their file by its name, so two entries of one name would each get the other's too. */
    void requireOneEntryForEachVector() {
        for (Deletion deletion : deletions) {
            if (deletion.file().referenced() instanceof String name
                    && live.named(name).count() > 1) {
                throw ErrorCode.INVALID.error("The source lists " + Provenance.locationIn(name)
                        + " twice, with different deletion vectors. Rewrite that file, or restore an earlier version.");
            }
        }
    }

    /** Removes a file in the last step and adds it again, with no dead rows. Returns its new id. */
    long renew(long id) {
        Target old = target(id);
        remove(new LiveFiles.Entry(id, old.file().source().location(), old.provenance()));
        return add(old.file().source(), old.provenance());
    }

    List<SnapshotsFollowed.Step> steps() {
        return steps;
    }

    /** Whether it is one step {@linkplain Difference#byName by name}, which brings the whole vector of each file that it touches. */
    boolean bringsWholeVectors() {
        return byName && steps.size() == 1;
    }

    /** See {@link LiveFiles#haveAnyAddedBy}. */
    boolean hasAnyAddedBy(Difference next) {
        return live.haveAnyAddedBy(List.of(next));
    }

    boolean removes(long id) {
        return removedIn.containsKey(id);
    }

    TableState before() {
        return before;
    }

    LiveFiles liveAfter(int step) {
        return liveAfter.get(step);
    }

    List<Deletion> deletions() {
        return deletions;
    }

    Set<Long> addedIds() {
        return IdSet.range(before.files().nextId(), withStaged.files().nextId() + newcomers.size());
    }

    Target target(long id) {
        int endStep = removedIn.getOrDefault(id, steps.size());
        if (newcomers.get(id) instanceof Newcomer added) {
            return new Target(added.file, added.provenance, added.step, endStep, null);
        }
        Provenance provenance = withStaged.provenanceOf(id);
        return new Target(
                Objects.requireNonNull(withStaged.file(id)),
                Objects.requireNonNull(provenance),
                id < before.files().nextId() ? -1 : 0,
                endStep,
                null);
    }

    private long add(ParquetSource source, Provenance provenance) {
        long id = withStaged.files().nextId() + newcomers.size();
        newcomers.put(
                id,
                new Newcomer(new DataFile(id, source, 0, 0, DataFile.NOT_REMOVED, 0, null), provenance, lastStep()));
        steps.getLast().added().add(new SnapshotsFollowed.Added(source, provenance));
        live = live.plus(new LiveFiles.Entry(id, source.location(), provenance));
        return id;
    }

    private void remove(LiveFiles.Entry entry) {
        removedIn.put(entry.id(), lastStep());
        steps.getLast().removed().add(entry.id());
        live = live.minus(entry);
    }

    private int lastStep() {
        return steps.size() - 1;
    }
}
