package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;

/** What to do with a change that is not refused. */
public sealed interface Verdict {
    Verdict RECORD = new Accepted();

    record Accepted() implements Verdict {}

    /** It has taken effect before, or there is nothing to do. The reply is this instant. */
    record AlreadyDone(long instant) implements Verdict {}

    static Verdict recordIf(boolean needed, TableState state) {
        return needed ? RECORD : new AlreadyDone(state.instant());
    }
}
