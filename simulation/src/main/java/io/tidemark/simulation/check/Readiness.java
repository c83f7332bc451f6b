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
 * An index becomes ready only with zero debt, or with none up to its cut and a bounded amount after it. The cut is the start
 * of that build's last payment, which began after the backfill and is still pinned.
 */
final class Readiness {
    /** No record tells a closing payment's pin from those of merges and other payments, so the sequencer's log does. */
    static final String PAYMENT_BEGINS = "Table {} closes index {} with a payment from instant {}";

    private static final long MOST_FILES = 1024;
    private static final long MOST_ROWS = 1 << 25;

    private final Map<Long, Long> backfilledAt = new HashMap<>();
    private final Map<Long, Long> lastPayments = new HashMap<>();

    void paymentBegins(long index, long pin) {
        lastPayments.merge(index, pin, Math::max);
    }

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
        boolean afterTheCut = state.pins().get(lastPayments.getOrDefault(index.id(), 0L)) instanceof Pin cut
                && cut.kind() == Pin.Kind.INDEX
                && cut.id() > backfilled
                && debt.stream().allMatch(file -> file.id() >= cut.fileIds());
        boolean bounded =
                debt.size() <= Math.max(MOST_FILES, state.files().live().files() / 100)
                        && debt.stream().mapToLong(DataFile::rows).sum()
                                <= Math.max(MOST_ROWS, state.files().live().rows() / 100);
        Violation.unless(
                debt.isEmpty() || (afterTheCut && bounded),
                () -> "Index " + index.name() + " became ready with debt "
                        + index.coverage().debt() + (afterTheCut ? ", which is too much" : " from before its cut"));
    }
}
