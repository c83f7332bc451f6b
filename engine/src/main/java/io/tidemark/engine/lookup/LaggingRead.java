package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.state.TableState;
import java.util.Set;
import java.util.function.Function;

/** Begins a read on a state as old as its lag allows, which by default is a fresh one. */
final class LaggingRead {
    private static final Set<ErrorCode> REFUSALS = Set.of(ErrorCode.NOT_READY, ErrorCode.NOT_FOUND, ErrorCode.INVALID);

    private LaggingRead() {}

    static Answer begin(TableSource source, ReadOptions options, Function<TableState, Answer> read) {
        if (options.maxLag().isZero()) {
            return read.apply(source.fresh());
        }
        TableState recent = source.within(options.maxLag());
        if (options.namedInstant() instanceof Long named && named > recent.instant()) {
            return read.apply(source.fresh());
        }
        try {
            return read.apply(recent);
        } catch (TidemarkException failure) {
            // The lag is about rows. An index or a column may be there by now.
            if (REFUSALS.contains(failure.code())) {
                return read.apply(source.fresh());
            }
            throw failure;
        }
    }
}
