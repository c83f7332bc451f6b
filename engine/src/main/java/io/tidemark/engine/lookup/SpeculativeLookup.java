package io.tidemark.engine.lookup;

import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.TableState;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses the time that it takes to confirm the end of the log, and to ask a source's catalog: meanwhile one lookup begins on the state that is known
 * already. That answer stands only if the confirmed state is the same one.
 */
final class SpeculativeLookup {
    private static final Logger LOG = LoggerFactory.getLogger(SpeculativeLookup.class);

    private record Early(TableState state, Answer answer) {}

    private final TableSource source;
    private final Function<TableState, Answer> lookup;
    private @Nullable Early early;

    SpeculativeLookup(TableSource source, Function<TableState, Answer> lookup) {
        this.source = source;
        this.lookup = lookup;
    }

    /** The answer on a fresh state. {@code worthwhile} tells whether the work on a known one is cheap to lose. */
    Answer answer(ReadOptions options, Predicate<TableState> worthwhile) {
        if (options.namedInstant() != null || !options.maxLag().isZero()) {
            return LaggingRead.begin(source, options, lookup);
        }
        TableState fresh = LaggingRead.fresh(source, options, () -> begin(options, worthwhile));
        if (early != null) {
            if (isSame(early.state(), fresh)) {
                return early.answer();
            }
            early.answer().close();
        }
        return lookup.apply(fresh);
    }

    /** Many states can lie beneath one unrecorded snapshot. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(TableState known, TableState fresh) {
        return known == fresh
                || (known.instant() == fresh.instant()
                        && SourceHeads.latest(known) == SourceHeads.latest(fresh)
                        && known.recordedThrough() == known.instant()
                        && fresh.recordedThrough() == fresh.instant());
    }

    private void begin(ReadOptions options, Predicate<TableState> worthwhile) {
        try {
            TableState known = options.ofSource() ? source.knownOfSource() : source.known();
            if (worthwhile.test(known)) {
                early = new Early(known, lookup.apply(known));
                var unused = early.answer().hasNext();
            }
        } catch (RuntimeException e) {
            LOG.debug("A head start failed; it fails again for the caller if the state is the latest", e);
        }
    }
}
