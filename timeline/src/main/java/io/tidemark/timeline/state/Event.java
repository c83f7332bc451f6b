package io.tidemark.timeline.state;

/** A record that users can see. Background bookkeeping takes instants too, but leaves no event. */
public record Event(long instant, long timeMillis, Kind kind, String detail, int files, long rows) {
    public enum Kind {
        CREATE,
        COMMIT,
        IMPORT,
        COMPACT,
        ADD_COLUMN,
        PLAN,
        READY,
        FAIL,
        DROP_INDEX,
        FENCE
    }

    Event notBefore(Event earlier) {
        return timeMillis >= earlier.timeMillis
                ? this
                : new Event(instant, earlier.timeMillis, kind, detail, files, rows);
    }
}
