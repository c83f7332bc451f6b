package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Set;
import java.util.function.Function;

/** Begins a read on a state as old as its lag allows, which by default is a fresh one. */
final class LaggingRead {
    private static final Set<ErrorCode> REFUSALS =
            Set.of(ErrorCode.NOT_READY, ErrorCode.NOT_FOUND, ErrorCode.INVALID, ErrorCode.REFUSED);

    private LaggingRead() {}

    static Answer begin(TableSource source, ReadOptions options, Function<TableState, Answer> read) {
        if (options.maxLag().isZero()) {
            return read.apply(fresh(source, options, () -> {}));
        }
        Long named = options.namedInstant();
        TableState recent = options.ofSource() && named == null
                ? source.ofSource(options.maxLag(), () -> {})
                : source.within(options.maxLag());
        if (named != null
                && (named > recent.instant()
                        || SnapshotInstants.mayAwaitItsSnapshot(recent, named)
                        || SnapshotInstants.bearerOf(recent, named) != null)) {
            return read.apply(source.freshThrough(named));
        }
        try {
            return read.apply(recent);
        } catch (TidemarkException failure) {
            // The lag is about rows. An index or a column may be there by now.
            if (REFUSALS.contains(failure.code())) {
                return read.apply(fresh(source, options, () -> {}));
            }
            throw failure;
        }
    }

    static TableState fresh(TableSource source, ReadOptions options, Runnable meanwhile) {
        if (options.namedInstant() instanceof Long named) {
            return source.freshThrough(named);
        }
        return options.ofSource() ? source.ofSource(Duration.ZERO, meanwhile) : source.fresh(meanwhile);
    }
}
