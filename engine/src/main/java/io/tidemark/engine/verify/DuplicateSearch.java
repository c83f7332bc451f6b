package io.tidemark.engine.verify;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the duplicate keys of a record-key index in small steps, a few key ranges each. Ranges do not depend on each
 * other, so every step may take a newer state, and the search needs no pin.
 *
 * <p>Only a first import can bring duplicates. So the search leaves out the commits that are still in the tail, and for
 * the other files their vectors alone tell which rows are dead.
 */
public final class DuplicateSearch {
    private static final int RANGES_PER_TASK = 4;

    private final Readers readers;
    private final Index index;
    private final Deque<EntryRange> ranges = new ArrayDeque<>();
    private long found;

    public DuplicateSearch(NodeContext node, Index index) {
        this.readers = Readers.of(node);
        this.index = index;
    }

    /** Returns the count once it is known, which ends the search. A step that fails may be repeated. */
    public OptionalLong step(TableState state, @Nullable Surveyors offered) {
        Surveyors workers = offered != null && offered.slots() > 0 ? offered : null;
        Coverage coverage = state.index(index.id()).coverage();
        LongStream.Builder files = LongStream.builder();
        for (DataFile file : state.filesAt(state.instant()).toList()) {
            if (!state.tail().commits().containsKey(file.addedAt())) {
                if (coverage.debt().contains(file.id()) || lags(state.tail(), file)) {
                    return OptionalLong.empty();
                }
                files.add(file.id());
            }
        }
        // Not before now, since an import that came after the build has only just got its runs.
        if (ranges.isEmpty()) {
            ranges.addAll(EntryRange.divide(runs(state.index(index.id())).toList()));
        }
        List<EntryRange> some =
                ranges.stream().limit(workers == null ? 1 : RANGES_PER_TASK).toList();
        found += countIn(some, state, files.build().toArray(), workers);
        some.forEach(_ -> ranges.removeFirst());
        return ranges.isEmpty() || found >= DuplicateKeys.MAX_COUNTED ? OptionalLong.of(found) : OptionalLong.empty();
    }

    /** Whether its vector may lack rows that the settled commits have superseded. */
    private static boolean lags(Tail tail, DataFile file) {
        return !tail.between(file.settledThrough(), tail.settledThrough()).isEmpty();
    }

    private long countIn(List<EntryRange> some, TableState state, long[] files, @Nullable Surveyors workers) {
        EntrySurvey survey = EntrySurvey.of(
                index.spec().layout(), EntrySurvey.runsOf(state.index(index.id()), files), some, files.length, true);
        List<long[]> sharing = workers == null ? null : workers.take(survey).sharingAHash();
        if (sharing == null) {
            sharing = some.stream()
                    .flatMap(range ->
                            survey.read(readers, range, Fingerprints.ofFiles(files.length), _ -> true).stream())
                    .toList();
        }
        DuplicateKeys duplicates = new DuplicateKeys(readers, index.spec().columns());
        duplicates.check(
                state,
                files,
                sharing,
                placed -> !readers.vector(Objects.requireNonNull(state.file(files[(int) Address.fileId(placed)])))
                        .kills(Address.position(placed), state.instant()));
        return duplicates.count();
    }

    private static Stream<Run> runs(Index index) {
        return index.coverage().runs().values().stream().map(StoredRun::run);
    }
}
