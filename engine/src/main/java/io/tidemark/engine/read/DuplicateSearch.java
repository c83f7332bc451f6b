package io.tidemark.engine.read;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.live.Readers;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Counts the duplicate keys of a record-key index in small steps, one key range each. Ranges do not depend on each
 * other, so every step may take a newer state, and the search needs no pin.
 *
 * <p>Only a first import can bring duplicates. So the search leaves out the commits that are still in the tail, and for
 * the other files their vectors alone tell which rows are dead.
 */
public final class DuplicateSearch {
    private final Readers readers;
    private final Index index;
    private final Deque<EntryRange> ranges = new ArrayDeque<>();
    private long found;

    public DuplicateSearch(NodeContext node, Index index) {
        this.readers = Readers.of(node);
        this.index = index;
    }

    /** Returns the count once it is known, which ends the search. A step that fails may be repeated. */
    public OptionalLong step(TableState state) {
        Coverage coverage = state.index(index.id()).coverage();
        Set<Long> files = new HashSet<>();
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
        found += countIn(ranges.getFirst(), state, files);
        ranges.removeFirst();
        return ranges.isEmpty() || found >= DuplicateKeys.MAX_COUNTED ? OptionalLong.of(found) : OptionalLong.empty();
    }

    /** Whether its vector may lack rows that the settled commits have superseded. */
    private static boolean lags(Tail tail, DataFile file) {
        return !tail.between(file.settledThrough(), tail.settledThrough()).isEmpty();
    }

    private long countIn(EntryRange range, TableState state, Set<Long> files) {
        DuplicateKeys.Entries entries = new DuplicateKeys.Entries();
        runs(state.index(index.id()))
                .map(run -> run.retaining(files::contains))
                .filter(run -> run.coveredRows().findAny().isPresent())
                .forEach(run -> readers.runs()
                        .scan(
                                index.spec().layout(),
                                run,
                                range.from(),
                                range.to(),
                                (hash, file, position) -> entries.add(hash, Address.of(file, position))));
        DuplicateKeys duplicates = new DuplicateKeys(readers, index.spec().columns());
        duplicates.check(
                state,
                entries.sharingAHash(
                        address -> !readers.vector(Objects.requireNonNull(state.file(Address.fileId(address))))
                                .kills(Address.position(address), state.instant())));
        return duplicates.count();
    }

    private static Stream<Run> runs(Index index) {
        return index.coverage().runs().values().stream().map(StoredRun::run);
    }
}
