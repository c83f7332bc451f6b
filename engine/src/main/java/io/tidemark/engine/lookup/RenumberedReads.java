package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A user's read of a name whose snapshot was recorded with other file ids than reads had given it. For all other code that name is expired,
 * so no work can mix the two sets of ids. This begins the read again at the recorded instant.
 */
record RenumberedReads(TableSource source) {
    Answer answer(ReadOptions options, Function<ReadOptions, Answer> read) {
        Answer answer = begin(options, read, Answer::withInstant);
        return isConcerned(options) ? answer.explaining(failure -> overtaken(failure, answer.instant())) : answer;
    }

    Count count(ReadOptions options, Function<ReadOptions, Count> read) {
        return begin(options, read, (count, name) -> new Count(name, count.count(), count.stats(), count.explain()));
    }

    private <T> T begin(ReadOptions options, Function<ReadOptions, T> read, BiFunction<T, Long, T> named) {
        try {
            return read.apply(options);
        } catch (TidemarkException e) {
            if (!isConcerned(options) || !(options.namedInstant() instanceof Long name) || !isRenumbered(e, name)) {
                throw e;
            }
            return named.apply(read.apply(asRecorded(options, name)), name);
        }
    }

    /** Addresses are those very ids. */
    private static boolean isConcerned(ReadOptions options) {
        return options.ofSource() && !options.addresses() && !LatestRead.isOne(options);
    }

    private boolean isRenumbered(TidemarkException failure, long name) {
        return failure.code() == ErrorCode.EXPIRED && SnapshotInstants.isRenumbered(source.known(), name);
    }

    private ReadOptions asRecorded(ReadOptions options, long name) {
        TableState state = source.freshThrough(name);
        long recorded = SnapshotInstants.resolveRows(state, name);
        state.checkReadable(recorded);
        ReadOptions moved = options.at() instanceof Long at && at == name ? options.withAt(recorded) : options;
        return options.after() instanceof String page
                ? moved.withAfter(PageToken.parse(page).movedTo(state, recorded).text())
                : moved;
    }

    /** The record may come in the middle of a read, and the next one then finds it. */
    private TidemarkException overtaken(TidemarkException failure, long name) {
        if (!isRenumbered(failure, name)) {
            return failure;
        }
        TableState state = source.freshThrough(name);
        state.checkReadable(SnapshotInstants.resolveRows(state, name));
        return LatestRead.failure(failure);
    }
}
