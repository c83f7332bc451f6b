package io.tidemark.timeline.state;

/**
 * The latest time for which a read was answered before any later event existed. No new event may get that time, whatever
 * clock stamps it. It is a property of the table, since every release can read and keep those.
 */
public final class PassedTime {
    public static final String PROPERTY = "tidemark.passed-millis";

    private PassedTime() {}

    /** Whether no further event can get this time or an earlier one. */
    public static boolean includes(TableState state, long millis) {
        return millis <= recorded(state) || millis < lastEventMillis(state);
    }

    /**
     * The time of the next batch. Once an event is later than the passed time, the order of events keeps the others so, and
     * batches get the clock's own time again, by which cleanup goes.
     */
    public static long stampFor(TableState state, long clockMillis) {
        long passed = recorded(state);
        return clockMillis <= passed && lastEventMillis(state) <= passed ? passed + 1 : clockMillis;
    }

    private static long recorded(TableState state) {
        return state.header().properties().get(PROPERTY) instanceof String millis
                ? Long.parseLong(millis)
                : Long.MIN_VALUE;
    }

    private static long lastEventMillis(TableState state) {
        return state.history().isEmpty()
                ? Long.MIN_VALUE
                : state.history().lastEntry().getValue().timeMillis();
    }
}
