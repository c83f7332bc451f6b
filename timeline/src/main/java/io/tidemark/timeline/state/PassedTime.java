package io.tidemark.timeline.state;

/**
 * The latest time for which a read was answered before any later event existed. No new event may get that time, whatever
 * clock stamps it.
 */
public final class PassedTime {

    private PassedTime() {}

    /** Whether no further event, or snapshot of a followed table, can get this time or an earlier one. */
    public static boolean includes(TableState state, long millis) {
        long last = state.following() == null || state.snapshots().isEmpty()
                ? lastEventMillis(state)
                : state.snapshots().lastEntry().getValue().timeMillis();
        return millis <= recorded(state) || millis < last;
    }

    /**
     * The time of the next batch. Once an event is later than the passed time, the order of events keeps the others so, and
     * batches get the clock's own time again, by which cleanup goes.
     */
    public static long stampFor(TableState state, long clockMillis) {
        long passed = recorded(state);
        return clockMillis <= passed && lastEventMillis(state) <= passed ? passed + 1 : clockMillis;
    }

    public static long recorded(TableState state) {
        return HeaderNote.PASSED_MILLIS.in(state.header()).orElse(Long.MIN_VALUE);
    }

    private static long lastEventMillis(TableState state) {
        return state.history().isEmpty()
                ? Long.MIN_VALUE
                : state.history().lastEntry().getValue().timeMillis();
    }
}
