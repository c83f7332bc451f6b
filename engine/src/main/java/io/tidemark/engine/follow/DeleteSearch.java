package io.tidemark.engine.follow;

import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.timeline.state.FileTrait;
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
    private final String layout;
    private final DeleteRule rule;
    private final Round round;
    private final Map<Long, List<Deletion>> byPosition = new TreeMap<>();
    private final Map<Optional<String>, List<Deletion>> byEquality = new HashMap<>();
    private final Set<Long> scanned = new TreeSet<>();
    private Map<Long, RoaringBitmap> suspects = Map.of();

    DeleteSearch(Term term, String layout, Round round) {
        this.term = term;
        this.layout = layout;
        this.rule = term.node()
                .sources()
                .reader(
                        layout,
                        term.node().store(),
                        term.scheduler(),
                        term.node().cache());
        this.round = round;
    }

    /** @param complete the round has all of its snapshot's deletes, so any file with dead rows may have lost some */
    List<Share> divide(boolean complete, Function<List<SourceFile>, Optional<Map<Long, RoaringBitmap>>> indexes) {
        Map<Boolean, List<Deletion>> kinds = round.deletions().stream()
                .collect(Collectors.partitioningBy(deletion -> deletion.file().deletesByPosition()));
        findByPosition(Objects.requireNonNull(kinds.get(true)));
        List<Deletion> equalities = Objects.requireNonNull(kinds.get(false));
        findByEquality(equalities, complete ? Optional.empty() : indexes.apply(added(equalities)));
        Set<Long> ids = new TreeSet<>(byPosition.keySet());
        ids.addAll(scanned);
        ids.addAll(suspects.keySet());
        if (complete) {
            round.before()
                    .filesAt(round.before().instant(), FileTrait.WITH_VECTOR)
                    .filter(file -> round.target(file.id(), null).endStep() > 0)
                    .forEach(file -> ids.add(file.id()));
        }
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

    static long rowsToRead(Target target) {
        int[] few = target.suspects();
        return few == null ? target.file().rows() : few.length * ROWS_PER_SUSPECT;
    }

    static List<SourceFile> added(List<Deletion> deletions) {
        return deletions.stream()
                .filter(deletion -> deletion.role() == Deletion.Role.ADDED
                        && !deletion.file().deletesByPosition())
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
        Iterator<List<String>> listed = new Workers(term)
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
    private void findByEquality(List<Deletion> deletions, Optional<Map<Long, RoaringBitmap>> indexed) {
        suspects = indexed.orElse(Map.of());
        Map<Scope, Deletion> widest = new LinkedHashMap<>();
        for (Deletion deletion : deletions) {
            byEquality
                    .computeIfAbsent(Optional.ofNullable(partitionOf(deletion)), _ -> new ArrayList<>())
                    .add(deletion);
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

    private Target target(long id) {
        Target whole = round.target(id, null);
        RoaringBitmap few = suspects.getOrDefault(id, new RoaringBitmap());
        return scanned.contains(id)
                        || few.getLongCardinality() * ROWS_PER_SUSPECT
                                > whole.file().rows()
                ? whole
                : round.target(id, few.toArray());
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
