package io.tidemark.engine.repair;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the files that still have the rows of a lost output of compaction. Its inputs may be lost outputs themselves. */
final class SoundInputs {

    private static final int MOST_NAMED = 1000;

    private final TableState state;
    private final Set<String> lost;
    private final Map<Long, List<Long>> byRemoval;

    SoundInputs(TableState state, Set<String> lost) {
        this.state = state;
        this.lost = lost;
        this.byRemoval = byCompaction(state);
    }

    /** The ids of the retained inputs, by the instant at which their output was added. */
    static Map<Long, List<Long>> byCompaction(TableState state) {
        return state.retainedFiles(FileQuery.removedThrough(state.instant()))
                .filter(file -> state.history().get(file.removedAt()) instanceof Event event
                        && event.kind() == Event.Kind.COMPACT)
                .collect(Collectors.groupingBy(
                        DataFile::removedAt, Collectors.mapping(DataFile::id, Collectors.toList())));
    }

    /** Tells the operator where they are, if there are any. */
    Optional<String> describe(DataFile output) {
        List<DataFile> sound = of(output).toList();
        if (sound.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("a compaction made it, and its sound inputs are still in the table at "
                + sound.stream()
                        .map(file -> "instant " + (file.removedAt() - 1))
                        .distinct()
                        .collect(Collectors.joining(" and "))
                + ": "
                + sound.stream()
                        .limit(MOST_NAMED)
                        .map(file -> file.source().location())
                        .collect(Collectors.joining(", "))
                + (sound.size() > MOST_NAMED ? " and " + (sound.size() - MOST_NAMED) + " more" : ""));
    }

    private Stream<DataFile> of(DataFile output) {
        return state.filesOf(byRemoval.getOrDefault(output.addedAt(), List.of())).stream()
                .flatMap(input -> lost.contains(input.source().location()) ? of(input) : Stream.of(input));
    }
}
