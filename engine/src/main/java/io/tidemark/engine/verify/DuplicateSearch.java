package io.tidemark.engine.verify;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeaths;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the duplicate keys of a record-key index in small steps, a few key ranges each. Ranges do not depend on each
 * other, so every step may take a newer state, and the search needs no pin.
 *
 * <p>Only a first import can bring duplicates. So the search leaves out the commits that are still in the tail, and for
 * the other files their vectors and the log of deaths tell which rows are dead.
 */
public final class DuplicateSearch {
    private static final int RANGES_PER_TASK = 4;
    private static final int PARALLEL_FILES = 8;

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
            if (state.tail().isPastOwnCommit(file)) {
                if (coverage.debt().contains(file.id()) || lags(state.tail(), file)) {
                    return OptionalLong.empty();
                }
                files.add(file.id());
            }
        }
        // Not before now, since an import that came after the build has only just got its runs.
        if (ranges.isEmpty()) {
            ranges.addAll(EntryRange.divide(
                    runs(state.index(index.id())).toList(), index.spec().covering()));
        }
        List<EntryRange> some =
                ranges.stream().limit(workers == null ? 1 : RANGES_PER_TASK).toList();
        found += countIn(some, state, files.build().toArray(), workers);
        some.forEach(_ -> ranges.removeFirst());
        return ranges.isEmpty() || found >= DuplicateKeys.MAX_COUNTED ? OptionalLong.of(found) : OptionalLong.empty();
    }

    /** Whether the log may lack rows of it that the settled commits have superseded. */
    private static boolean lags(Tail tail, DataFile file) {
        return !tail.between(tail.log().settledThrough(file), tail.log().through())
                .isEmpty();
    }

    private long countIn(List<EntryRange> some, TableState state, long[] files, @Nullable Surveyors workers) {
        EntrySurvey survey = EntrySurvey.of(
                index.spec(), EntrySurvey.runsOf(state.index(index.id()), files), some, files.length, true);
        List<long[]> sharing = workers == null ? null : workers.take(survey).sharingAHash();
        if (sharing == null) {
            sharing = some.stream()
                    .flatMap(range ->
                            survey.read(readers, range, Fingerprints.ofFiles(files.length), _ -> true).stream())
                    .toList();
        }
        DuplicateKeys duplicates = new DuplicateKeys(readers, index.spec().columns());
        Liveness liveness = new Liveness(
                readers,
                state.schema().keyColumns(),
                new LoggedDeaths(
                        List.copyOf(state.tail().log().runs().values()),
                        state.tail().log().through()));
        Set<Long> live = new HashSet<>();
        Map<Long, List<Long>> byFile = sharing.stream()
                .flatMapToLong(Arrays::stream)
                .sorted()
                .boxed()
                .collect(Collectors.groupingBy(Address::fileId, TreeMap::new, Collectors.toList()));
        readers.scheduler()
                .map(List.copyOf(byFile.entrySet()), PARALLEL_FILES, ofFile -> {
                    DataFile file = Objects.requireNonNull(
                            state.file(files[ofFile.getKey().intValue()]));
                    FileCheck check = liveness.decide(
                            file,
                            ofFile.getValue().stream()
                                    .mapToInt(Address::position)
                                    .toArray());
                    return ofFile.getValue().stream()
                            .filter(placed -> !check.kills(Address.position(placed)))
                            .toList();
                })
                .forEach(live::addAll);
        duplicates.check(state, files, sharing, live::contains);
        return duplicates.count();
    }

    private static Stream<Run> runs(Index index) {
        return index.coverage().runs().values().stream().map(StoredRun::run);
    }
}
