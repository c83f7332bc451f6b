package io.tidemark.engine.lookup;

import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lets the lookups of a busy index go on with the cached inputs of a merge until its output is loaded. They have the same entries. */
final class StandIns {
    private static final int MOST_FILES = 1 << 14;

    /** @param seenAt an instant at which the table had the output */
    private record Merged(StoredRun output, long seenAt, List<StoredRun> inputs) {}

    private record Known(long instant, Index real, List<Merged> merges, Index searched) {}

    private final NewsLoader loader;
    private final Map<Long, Known> byIndex = new ConcurrentHashMap<>();

    StandIns(NewsLoader loader) {
        this.loader = loader;
    }

    void begin(TableState state, long index) {
        if (!byIndex.containsKey(index)) {
            byIndex.putIfAbsent(index, new Known(state.instant(), state.index(index), List.of(), state.index(index)));
        }
    }

    void end(long index) {
        byIndex.remove(index);
    }

    /** Null unless the index is busy. */
    @Nullable
    LoadedState forDeletes(long index) {
        return byIndex.containsKey(index) ? loader.lastLoaded() : null;
    }

    /** The state's index, or one that has some of its earlier runs. Cleanup may have taken those. */
    @SuppressWarnings("ReferenceEquality")
    Index searched(TableState state, Index index) {
        Known known = byIndex.get(index.id());
        if (known == null || state.instant() < known.instant()) {
            return index;
        }
        List<Merged> merges = new ArrayList<>(known.merges());
        merges.removeIf(merge -> !merge.output()
                        .equals(index.coverage().runs().get(merge.output().id()))
                || !loader.isAwaited(index.id(), merge.output().id(), merge.seenAt()));
        if (known.real() == index && merges.size() == known.merges().size()) {
            return known.searched();
        }
        Coverage before = known.real().coverage();
        List<StoredRun> gone = before.runs().values().stream()
                .filter(stored -> !index.coverage().runs().containsKey(stored.id()))
                .toList();
        for (StoredRun output :
                index.coverage().runs().tailMap(before.nextRunId()).values()) {
            List<StoredRun> inputs = inputsOf(output, gone, state);
            if (inputs.size() > 1) {
                merges.add(new Merged(output, state.instant(), inputs));
            }
        }
        Index searched = index;
        for (Merged merge : merges) {
            searched = searched.with(
                    searched.coverage().minusRuns(List.of(merge.output().id())));
            for (StoredRun input : merge.inputs()) {
                searched = searched.with(searched.coverage().with(input));
            }
        }
        Known next = new Known(state.instant(), index, merges, searched);
        byIndex.computeIfPresent(index.id(), (_, other) -> other == known ? next : other);
        return searched;
    }

    /** Sound runs that have just the output's files, of those that the table retains. Otherwise none. */
    private static List<StoredRun> inputsOf(StoredRun output, List<StoredRun> gone, TableState state) {
        if (gone.size() < 2 || output.run().fileIds().length > MOST_FILES) {
            return List.of();
        }
        Set<Long> files = filesOf(output, state);
        List<StoredRun> inputs = new ArrayList<>();
        for (StoredRun stored : gone) {
            Set<Long> own = stored.run().fileIds().length > MOST_FILES ? Set.of() : filesOf(stored, state);
            if (stored.damaged().isEmpty() && files.containsAll(own) && files.removeAll(own)) {
                inputs.add(stored);
            }
        }
        return files.isEmpty() ? inputs : List.of();
    }

    private static Set<Long> filesOf(StoredRun stored, TableState state) {
        return Arrays.stream(stored.run().fileIds())
                .filter(id -> id != Run.DROPPED && state.retains(id))
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
    }
}
