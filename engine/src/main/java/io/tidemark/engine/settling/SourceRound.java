package io.tidemark.engine.settling;

import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.DeleteScope;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceKey;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans a round of settling for a followed table: one pass for each set of columns by which its source has deleted. The rows of
 * new files are not among the keys, so they are found like all others, and each part's {@link DeleteScope} says where it counts.
 */
record SourceRound(TableState state, long through) {
    /** All the parts of one key, at their widest. It spares the reading of files that none can reach. */
    private record Bounds(SourceKey key, long fromFile, long toFile, long sequence) {
        static Bounds of(SourceKey key, List<DeleteScope> scopes) {
            return new Bounds(
                    key,
                    scopes.stream().mapToLong(DeleteScope::fromFile).min().orElse(0),
                    scopes.stream().mapToLong(DeleteScope::toFile).max().orElse(0),
                    scopes.stream().mapToLong(DeleteScope::sequence).max().orElse(0));
        }
    }

    /** The delete log has doubts on one key only, so at most one pass goes through an index: the largest that can. */
    List<RoundPlan> plans(Predicate<DataFile> readable, Predicate<Index> fit) {
        long after = log().behind().entrySet().stream()
                .filter(file -> state.retains(file.getKey())
                        && state.file(file.getKey()) instanceof DataFile lagging
                        && readable.test(lagging))
                .map(Map.Entry::getValue)
                .reduce(log().through(), Math::min);
        Map<Integer, List<PartKeys>> byKey = state.tail().keysBetween(after, through).stream()
                .collect(Collectors.groupingBy(part -> scopeOf(part).key()));
        List<SourceKey> keys = state.tail().ofSource().keys().values().stream()
                .sorted(Comparator.comparingLong(key -> -byKey.getOrDefault(key.id(), List.of()).stream()
                        .mapToLong(part -> part.keys().count())
                        .sum()))
                .toList();
        List<RoundPlan> plans = new ArrayList<>();
        for (SourceKey key : keys) {
            Index index = plans.stream().anyMatch(plan -> plan.index() != null) || !byKey.containsKey(key.id())
                    ? null
                    : IndexShare.firstUsable(IndexShare.on(key.columns(), state).filter(fit));
            plans.add(plan(key, byKey.getOrDefault(key.id(), List.of()), index, readable));
        }
        return plans;
    }

    private RoundPlan plan(SourceKey key, List<PartKeys> parts, @Nullable Index index, Predicate<DataFile> readable) {
        List<DeleteScope> scopes = parts.stream().map(this::scopeOf).toList();
        Bounds bounds = Bounds.of(key, scopes);
        Map<Boolean, List<Long>> uncovered = (index == null
                        ? state.retainedFiles(bounds.fromFile, bounds.toFile)
                        : RoundPlan.retained(state, index.coverage().debt()))
                .filter(file -> mayBeReached(file, bounds))
                .collect(Collectors.groupingBy(readable::test, Collectors.mapping(DataFile::id, Collectors.toList())));

        Map<Long, Long> exceptions = new TreeMap<>();
        Set<Long> behind = new TreeSet<>(uncovered.getOrDefault(false, List.of()));
        RoundPlan.retained(state, log().behind().keySet())
                .filter(this::isStillRead)
                .forEach(file -> {
                    if (readable.test(file)) {
                        exceptions.put(file.id(), log().settledThrough(file));
                    } else {
                        behind.add(file.id());
                    }
                });
        behind.forEach(id -> exceptions.put(id, WriteWindow.NO_WRITE_APPLIES));

        long nextId = state.files().nextId();
        List<Long> sifted =
                uncovered.getOrDefault(true, List.of()).stream().sorted().toList();
        long[] siftedIds = sifted.stream().mapToLong(Long::longValue).toArray();
        return new RoundPlan(
                new WriteWindow(
                        state.paths(),
                        parts.stream()
                                .map(part -> new WriteWindow.Part(
                                        part.instant(), scopeOf(part).toFile(), false))
                                .toList(),
                        log().through(),
                        nextId,
                        exceptions,
                        new WriteWindow.Source(
                                scopes,
                                index == null
                                        ? 0
                                        : index.coverage().debt().stream().reduce(nextId, Math::min),
                                siftedIds,
                                FileOrigins.of(state, siftedIds))),
                key.columns(),
                parts,
                index,
                sifted,
                List.copyOf(behind));
    }

    private boolean mayBeReached(DataFile file, Bounds bounds) {
        long settled = log().settledThrough(file);
        return bounds.fromFile <= file.id()
                && file.id() < bounds.toFile
                && state.tail().commits().higherKey(settled) instanceof Long next
                && next <= Math.min(through, file.removedAt() - 1)
                && state.provenanceForTail(file.id()) instanceof Provenance origin
                && origin.sequence() < bounds.sequence
                && bounds.key.mayReachAfter(settled, origin)
                && isStillRead(file);
    }

    /** A file that the source has deleted would hold the tail back until the horizon passed it. */
    private boolean isStillRead(DataFile file) {
        long settled = log().settledThrough(file);
        return !file.removed()
                || (settled < file.removedAt()
                        && state.snapshots().subMap(settled, false, file.removedAt(), false).keySet().stream()
                                .anyMatch(snapshot -> !Following.hasLost(state, snapshot)));
    }

    private DeleteScope scopeOf(PartKeys part) {
        return Objects.requireNonNull(state.tail().commits().get(part.instant()))
                .scopeOf(part.part());
    }

    private DeleteLog log() {
        return state.tail().log();
    }
}
