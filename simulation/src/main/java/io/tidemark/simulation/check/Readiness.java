package io.tidemark.simulation.check;

import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An index becomes ready only with zero debt, or with none up to a recent cut and a bounded amount after it. The record does
 * not name its cut, so the state must show one: the start of a payment that began after the backfill and is still pinned.
 */
final class Readiness {
    private static final long MOST_FILES = 1024;
    private static final long MOST_ROWS = 1 << 25;

    private final Map<Long, Long> backfilledAt = new HashMap<>();

    void check(TableState before, TableState after) {
        for (Index index : after.indexes().values()) {
            if (index.building() && index.backfill().finished()) {
                backfilledAt.putIfAbsent(index.id(), after.instant());
            }
            if (index.ready() && before.indexes().get(index.id()) instanceof Index earlier && !earlier.ready()) {
                checkDebt(after, index);
            }
        }
    }

    private void checkDebt(TableState state, Index index) {
        List<DataFile> debt = index.coverage().debt().stream()
                .map(id -> Objects.requireNonNull(state.file(id)))
                .toList();
        long backfilled = backfilledAt.getOrDefault(index.id(), Long.MAX_VALUE);
        boolean afterACut = state.pins().values().stream()
                .filter(pin -> pin.kind() == Pin.Kind.INDEX && pin.id() > backfilled)
                .anyMatch(cut -> debt.stream().allMatch(file -> file.id() >= cut.fileIds()));
        boolean bounded =
                debt.size() <= Math.max(MOST_FILES, state.files().live().files() / 100)
                        && debt.stream().mapToLong(DataFile::rows).sum()
                                <= Math.max(MOST_ROWS, state.files().live().rows() / 100);
        Violation.unless(
                debt.isEmpty() || (afterACut && bounded),
                () -> "Index " + index.name() + " became ready with debt "
                        + index.coverage().debt() + (afterACut ? ", which is too much" : " from before any cut"));
    }
}
