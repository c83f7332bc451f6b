package io.tidemark.simulation.check;

import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What must hold of the table's state after every record. */
final class StateInvariants {
    private StateInvariants() {}

    static void check(TableState before, TableState after) {
        Violation.unless(after.horizon() >= before.horizon(), () -> "The horizon moved back at " + after.instant());
        for (Index index : after.indexes().values()) {
            if (index.maintained()) {
                checkCoverage(after, index);
            }
            Index earlier = before.indexes().get(index.id());
            if (earlier != null && earlier.status() != index.status()) {
                checkOutcome(earlier, index);
            }
        }
    }

    /** Compares all that two states hold, short of the entries' places and the receipts. */
    static boolean alike(TableState one, TableState other) {
        return one.horizon() == other.horizon()
                && one.leader().equals(other.leader())
                && one.header().equals(other.header())
                && one.pins().equals(other.pins())
                && one.history().equals(other.history())
                && one.files().equals(other.files())
                && one.tail().equals(other.tail())
                && one.ledger().voidBefore() == other.ledger().voidBefore()
                && outlines(one).equals(outlines(other));
    }

    static void checkSameFiles(TableState before, TableState after) {
        Violation.unless(
                filesOf(before).equals(filesOf(after)), () -> "Packing changed the files at " + after.instant());
    }

    private static List<?> filesOf(TableState state) {
        return state.files()
                .all()
                .map(file -> Arrays.asList(file, state.provenanceOf(file.id())))
                .toList();
    }

    private static List<?> outlines(TableState state) {
        return state.indexes().values().stream()
                .map(index -> List.of(
                        index.plan(),
                        index.status(),
                        index.rowsDone(),
                        index.coverage().runs().keySet(),
                        index.coverage().merges().keySet(),
                        index.coverage().debt()))
                .toList();
    }

    private static void checkCoverage(TableState state, Index index) {
        Set<Long> accounted = new HashSet<>(index.coverage().debt());
        for (StoredRun stored : index.coverage().runs().values()) {
            Arrays.stream(stored.run().fileIds()).forEach(accounted::add);
        }
        for (DataFile file : state.files().all().toList()) {
            Violation.unless(
                    file.removedAt() <= state.horizon()
                            || accounted.contains(file.id())
                            || awaitsBackfill(index, file.id()),
                    () -> "File " + file.id() + " is neither covered by index " + index.name() + " nor its debt, at "
                            + state.instant());
        }
    }

    private static boolean awaitsBackfill(Index index, long file) {
        return index.building()
                && file < index.plan().fileIds()
                && (!index.backfill().divided()
                        || index.backfill().segments().values().stream()
                                .anyMatch(segment -> segment.fromId() <= file && file < segment.toId()));
    }

    private static void checkOutcome(Index earlier, Index index) {
        Violation.unless(
                earlier.building(),
                () -> "Index " + index.name() + " was " + earlier.status() + " and is now " + index.status());
    }
}
