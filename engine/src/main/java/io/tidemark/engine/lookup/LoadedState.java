package io.tidemark.engine.lookup;

import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A state whose deletes are in the cache. Settling and folding only move deletes from the tail to the log and on to vectors. So its
 * log and vectors, with the keys of all later commits, tell the live rows of a later state too.
 */
final class LoadedState {
    private record Rewound(TableState later, @Nullable TableState state) {}

    private final TableState state;
    private volatile Rewound last = new Rewound(TableState.UNBORN, null);

    LoadedState(TableState state) {
        this.state = state;
    }

    TableState state() {
        return state;
    }

    /** The later state as if nothing had been logged since this one. Null if that might have other rows. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    TableState rewind(TableState later) {
        if (later.instant() <= state.instant()) {
            return null;
        }
        Rewound known = last;
        if (known.later() != later) {
            known = new Rewound(later, keysTellAllUpTo(later) ? later.with(tailUpTo(later)) : null);
            last = known;
        }
        return known.state();
    }

    private boolean keysTellAllUpTo(TableState later) {
        DeleteLog log = later.tail().log();
        return later.following() == null
                && later.horizon() <= state.instant()
                && log.behind().isEmpty()
                && state.tail().log().behind().isEmpty()
                && Objects.equals(later.tail().keysMoved(), state.tail().keysMoved())
                && later.header().equals(state.header())
                && !HeaderNote.REVIVED_ROWS.isIn(later.header())
                && later.history().tailMap(state.instant(), false).values().stream()
                        .allMatch(event -> (event.kind() == Event.Kind.COMMIT && event.instant() > log.floor())
                                || event.kind() == Event.Kind.COMPACT);
    }

    private Tail tailUpTo(TableState later) {
        Tail tail = state.tail();
        for (TailCommit commit : later.tail().between(state.instant(), later.instant())) {
            tail = tail.plus(commit);
        }
        return tail;
    }
}
