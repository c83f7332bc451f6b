package io.tidemark.engine.follow;

import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Works out which data files a round's delete files may touch, and divides them among tasks. */
final class DeleteSearch {
    private static final int DELETE_FILES_PER_TASK = 64;
    private static final int FILES_PER_TASK = 256;

    /** Fetching one row costs about as much as scanning the keys of this many. */
    private static final long ROWS_PER_SUSPECT = 400;

    /** The targets of one task, and the deletions that apply to them. */
    record Share(List<Deletion> deletions, List<Target> targets) {}

    /** Where equality deletes apply, and when. */
    private record Scope(
            int step, Deletion.Role role, @Nullable String partition) {
        static Scope of(Deletion deletion) {
            return new Scope(deletion.step(), deletion.role(), partitionOf(deletion));
        }
    }

    private final Term term;
    private final Workers workers;
    private final String layout;
    private final DeleteRule rule;
    private final Round round;
    private final Map<Long, List<Deletion>> byPosition = new TreeMap<>();
    private final Map<Optional<String>, List<Deletion>> byEquality = new HashMap<>();
    private final Set<Long> scanned = new TreeSet<>();
    private final Set<Long> dividedEarly = new TreeSet<>();
    private final Set<Long> logged = new TreeSet<>();
    private final List<Deletion> equalities;
    private final Job job;
    private final DeleteLogWriter log;
    private List<Column> loggedKey = List.of();
    private Suspects suspects = Suspects.NONE;
    /** By id, the files whose suspects go to the delete log, and to no task. */
    private final Map<Long, Target> doubted = new HashMap<>();

    DeleteSearch(Term term, Workers workers, Job job, String layout, Round round) {
        this.job = job;
        this.log = new DeleteLogWriter(term.node().store(), job.output().names(term.node(), "deaths"));
        this.term = term;
        this.workers = workers;
        this.layout = layout;
        this.rule = term.node()
                .sources()
                .reader(
                        layout,
                        term.node().store(),
                        term.scheduler(),
                        term.node().cache());
        this.round = round;
        this.equalities = round.deletions().stream()
                .filter(deletion -> !deletion.file().deletesByPosition())
                .toList();
        equalities.forEach(deletion -> byEquality
                .computeIfAbsent(Optional.ofNullable(partitionOf(deletion)), _ -> new ArrayList<>())
                .add(deletion));
        findByPosition(round.deletions().stream()
                .filter(deletion -> deletion.file().deletesByPosition())
                .toList());
    }

    /** The files that are read whatever an index says, and so need not wait for it: the round's own, and its debt. */
    List<Share> divideUnindexed(Set<Long> debt) {
        findByEquality(Optional.of(Suspects.NONE));
        debt.stream()
                .filter(id -> job.snapshot().file(id) instanceof DataFile file && !file.removed())
                .forEach(scanned::add);
        List<Long> positioned = List.copyOf(byPosition.keySet());
        // The files of upserts, in which a first snapshot's deletes match too many rows to fetch.
        if (Following.lacksDeletes(round.before())
                && positioned.stream()
                                .mapToLong(id -> round.target(id, null).file().rows())
                                .sum()
                        <= term.settings().taskRows()) {
            scanned.addAll(positioned);
        }
        dividedEarly.addAll(scanned);
        positioned.stream().filter(round.addedIds()::contains).forEach(dividedEarly::add);
        return sharesOf(dividedEarly);
    }

    /**
     * Those that {@link #divideUnindexed} has left.
     *
     * @param complete the round has all of its snapshot's deletes, so any file with dead rows may have lost some
     */
    List<Share> divide(boolean complete, Function<List<SourceFile>, Optional<Suspects>> indexes) {
        findByEquality(
                Following.lacksDeletes(round.before())
                        ? logInBatches(indexes)
                        : complete ? Optional.empty() : indexes.apply(added(equalities)));
        Set<Long> ids = new TreeSet<>(byPosition.keySet());
        ids.addAll(scanned);
        doubted.putAll(toDoubt(suspects, equalities));
        suspects.rows().keySet().stream().filter(id -> !doubted.containsKey(id)).forEach(ids::add);
        if (complete) {
            withDeadRows(job.snapshot())
                    .filter(file -> round.target(file.id(), null).endStep() > 0)
                    .forEach(file -> ids.add(file.id()));
        }
        ids.removeAll(dividedEarly);
        return sharesOf(ids);
    }

    private List<Share> sharesOf(Set<Long> ids) {
        List<Target> targets = ids.stream()
                .map(this::target)
                .sorted(Comparator.comparing(target -> target.provenance().partition()))
                .toList();
        return Groups.packed(
                        targets,
                        target -> Math.max(
                                (double) rowsToRead(target) / term.settings().taskRows(), 1.0 / FILES_PER_TASK))
                .stream()
                .map(group -> new Share(deletionsOf(group), group))
                .toList();
    }

    /** After {@link #divide}, for the deletes that it has left to no task. */
    void logDoubts(DoubtedDeletes doubts, long firstInstant) {
        log(doubts, suspects, round.deletions(), doubted, firstInstant);
    }

    Optional<SnapshotsFollowed.Doubted> storeDoubts() {
        return Optional.of(log.finish())
                .filter(shards -> !shards.isEmpty())
                .map(shards -> new SnapshotsFollowed.Doubted(loggedKey, shards));
    }

    /** For all the deletes of a table's first snapshot, which may be any number. Returns the suspects that are left for tasks. */
    private Optional<Suspects> logInBatches(Function<List<SourceFile>, Optional<Suspects>> indexes) {
        Map<Long, RoaringBitmap> left = new TreeMap<>();
        DoubtedDeletes doubts = new DoubtedDeletes();
        for (List<Deletion> batch :
                Groups.packed(equalities, deletion -> (double) deletion.file().rows() / IndexedDeletes.MOST_KEYS)) {
            Suspects found = indexes.apply(added(batch)).orElse(null);
            if (found == null) {
                return Optional.empty();
            }
            Map<Long, Target> targets = toDoubt(found, batch);
            log(doubts, found, batch, targets, round.before().snapshots().lastKey());
            doubts.recorded();
            found.rows().forEach((id, rows) -> {
                if (!targets.containsKey(id)) {
                    left.computeIfAbsent(id, _ -> new RoaringBitmap()).or(rows);
                }
            });
        }
        return Optional.of(new Suspects(left, null));
    }

    /** A file that gets a new vector anyway must have all its deletes there. */
    private Map<Long, Target> toDoubt(Suspects found, List<Deletion> deletions) {
        if (!(found.hashed() instanceof Suspects.Hashed hashed
                && (loggedKey.isEmpty() || loggedKey.equals(hashed.columns()))
                && DoubtedDeletes.suit(job.snapshot(), found.rows().size())
                && DoubtedDeletes.canLog(job.snapshot(), hashed.columns(), added(deletions)))) {
            return Map.of();
        }
        return found.rows().keySet().stream()
                .filter(id -> !byPosition.containsKey(id)
                        && !scanned.contains(id)
                        && !hashed.debt().contains(id))
                .collect(Collectors.toMap(id -> id, id -> round.target(id, null)));
    }

    private void log(
            DoubtedDeletes doubts,
            Suspects found,
            List<Deletion> deletions,
            Map<Long, Target> targets,
            long firstInstant) {
        if (!targets.isEmpty() && found.hashed() instanceof Suspects.Hashed hashed) {
            loggedKey = hashed.columns();
            logged.addAll(targets.keySet());
            doubts.log(
                    hashed,
                    deletions.stream().filter(DeleteSearch::isAddedEquality).toList(),
                    targets,
                    rule,
                    round.before().files().nextId(),
                    firstInstant,
                    log);
        }
    }

    /** The files of the latest instant that may have some. */
    static Stream<DataFile> withDeadRows(TableState state) {
        return state.tail().log().runs().isEmpty()
                ? state.filesAt(state.instant(), FileTrait.WITH_VECTOR)
                : state.filesAt(state.instant());
    }

    private static boolean isAddedEquality(Deletion deletion) {
        return deletion.role() == Deletion.Role.ADDED && !deletion.file().deletesByPosition();
    }

    static long rowsToRead(Target target) {
        int[] few = target.suspects();
        return few == null ? target.file().rows() : few.length * ROWS_PER_SUSPECT;
    }

    static List<SourceFile> added(List<Deletion> deletions) {
        return deletions.stream()
                .filter(DeleteSearch::isAddedEquality)
                .map(Deletion::file)
                .toList();
    }

    private static @Nullable String partitionOf(Deletion equality) {
        return equality.file().deletesEverywhere()
                ? null
                : equality.file().provenance().partition();
    }

    private void findByPosition(List<Deletion> deletions) {
        List<SourceFile> vague = deletions.stream()
                .map(Deletion::file)
                .filter(file -> file.referenced() == null)
                .toList();
        Iterator<List<String>> listed = workers
                .runAll(
                        Groups.ofSize(vague, DELETE_FILES_PER_TASK).stream()
                                .map(files -> new ListTargets(layout, files))
                                .toList(),
                        vague.size() <= DELETE_FILES_PER_TASK)
                .stream()
                .flatMap(locations -> locations.list().stream())
                .iterator();
        for (Deletion deletion : deletions) {
            List<String> names = deletion.file().referenced() instanceof String one ? List.of(one) : listed.next();
            names.stream()
                    .flatMap(round.liveAfter(deletion.step())::named)
                    .filter(entry -> deletion.appliesTo(round.target(entry.id(), null), rule))
                    .forEach(entry -> byPosition
                            .computeIfAbsent(entry.id(), _ -> new ArrayList<>())
                            .add(deletion));
        }
    }

    /** An index knows only the files from before the round, and only says what the added deletes match. */
    private void findByEquality(Optional<Suspects> indexed) {
        suspects = indexed.orElse(Suspects.NONE);
        Map<Scope, Deletion> widest = new LinkedHashMap<>();
        for (Deletion deletion : equalities) {
            widest.merge(
                    Scope.of(deletion),
                    deletion,
                    BinaryOperator.maxBy(Comparator.comparingLong(
                            each -> each.file().provenance().sequence())));
        }
        for (Deletion deletion : widest.values()) {
            boolean onlyNewFiles = deletion.role() == Deletion.Role.STANDING
                    || (deletion.role() == Deletion.Role.ADDED && indexed.isPresent());
            Stream<Long> candidates = onlyNewFiles
                    ? round.addedIds().stream()
                    : round.liveAfter(deletion.step())
                            .olderThan(deletion.file(), rule)
                            .map(LiveFiles.Entry::id);
            candidates
                    .filter(id -> deletion.appliesTo(round.target(id, null), rule))
                    .forEach(scanned::add);
        }
    }

    /** With the vector that the pin holds, since folding may have replaced the one that the round began with. */
    private Target target(long id) {
        Target target = round.target(id, null);
        RoaringBitmap few = suspects.rows().getOrDefault(id, new RoaringBitmap());
        // A new vector stands for all that the log has of its file, so it needs the deletes of the logged batches too.
        boolean whole = scanned.contains(id)
                || logged.contains(id)
                || few.getLongCardinality() * ROWS_PER_SUSPECT > target.file().rows();
        return new Target(
                Objects.requireNonNullElse(job.snapshot().file(id), target.file()),
                target.provenance(),
                target.firstStep(),
                target.endStep(),
                whole ? null : few.toArray());
    }

    private List<Deletion> deletionsOf(List<Target> targets) {
        Stream<Deletion> positions = targets.stream()
                .flatMap(target -> byPosition.getOrDefault(target.file().id(), List.of()).stream());
        List<Target> read =
                targets.stream().filter(target -> rowsToRead(target) > 0).toList();
        Stream<Deletion> equalities = Stream.concat(
                        Stream.of(Optional.<String>empty()),
                        read.stream()
                                .map(target -> Optional.of(target.provenance().partition())))
                .distinct()
                .flatMap(partition -> byEquality.getOrDefault(partition, List.of()).stream())
                .filter(deletion -> read.stream().anyMatch(target -> deletion.appliesTo(target, rule)));
        return Stream.concat(positions, equalities).distinct().toList();
    }
}
