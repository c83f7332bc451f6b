package io.tidemark.timeline.state;

import io.tidemark.store.Restarts;
import io.tidemark.store.Restarts.Restart;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The time between a backup and its restore, or a stop and the next start, in which commits that are lost may have been current. Its end is not part of it. */
public record LostTime(long fromMillis, long toMillis) {

    /** No table reaches it but by a restore or a restart, whose instant is the microsecond of that start. */
    private static final long LEAST_RESTORED_INSTANT = 1L << 36;

    private static final long NO_EVENT = -1;

    public static List<LostTime> in(TableState state, Restarts restarts) {
        Stream<LostTime> retained = state.history().tailMap(LEAST_RESTORED_INSTANT, true).values().stream()
                .filter(event -> event.kind() == Event.Kind.RESTORE)
                .flatMap(restore -> Stream.ofNullable(state.history().lowerEntry(restore.instant()))
                        .map(Map.Entry::getValue)
                        .flatMap(last -> between(last.timeMillis(), restoredBy(restore), PassedTime.recorded(state))
                                .outsideTheRuns(restarts, last.instant(), restore.instant())));
        long firstKnown =
                state.history().isEmpty() ? state.horizon() : state.history().firstKey();
        return Stream.of(
                        beforeTheFirstEvent(state).flatMap(lost -> lost.outsideTheRuns(restarts, NO_EVENT, firstKnown)),
                        retained,
                        notYetRecorded(state, restarts))
                .flatMap(spans -> spans)
                .toList();
    }

    /**
     * @param lastInstant that of the event after which this time begins
     * @param endInstant the one with which it ends
     */
    private Stream<LostTime> outsideTheRuns(Restarts restarts, long lastInstant, long endInstant) {
        List<LostTime> left = lasts() ? List.of(this) : List.of();
        for (Restart restart : restarts.all()) {
            if (endInstant < restart.belowInstant()) {
                // After a start with a slow clock, first instants lie in the future. An event of the run still dates
                // it.
                long began = restart.fromInstant() <= lastInstant && lastInstant < restart.toInstant()
                        ? Math.min(fromMillis, restart.fromMillis())
                        : restart.fromMillis();
                left = left.stream()
                        .flatMap(lost -> lost.outsideTheRun(began, restart.untilMillis()))
                        .toList();
            }
        }
        return left.stream();
    }

    /** A table may have been idle for long before its cluster stopped. */
    private Stream<LostTime> outsideTheRun(long began, long until) {
        return until < began
                ? Stream.of(this)
                : Stream.of(
                                new LostTime(fromMillis, Math.min(toMillis, began)),
                                new LostTime(Math.max(fromMillis, until + 1), toMillis))
                        .filter(LostTime::lasts);
    }

    private boolean lasts() {
        return fromMillis < toMillis;
    }

    /** The oldest snapshot outlasts its events. Any instant after a restore still tells that restore's time. */
    private static Stream<LostTime> beforeTheFirstEvent(TableState state) {
        long end = state.history().isEmpty()
                ? state.horizon() / 1000
                : restoredBy(state.history().firstEntry().getValue());
        return state.snapshots().values().stream().limit(1).map(oldest -> new LostTime(oldest.timeMillis() + 1, end));
    }

    /** A resting table records the restore only when it wakes, which may be much later. */
    private static long restoredBy(Event event) {
        return Math.min(event.timeMillis(), event.instant() / 1000);
    }

    /** What a table that has rested since before the last start will record when it wakes. */
    private static Stream<LostTime> notYetRecorded(TableState state, Restarts restarts) {
        long start =
                restarts.all().stream().mapToLong(Restart::toInstant).reduce(restarts.restoredInstant(), Math::max);
        return Stream.ofNullable(state.instant() < start ? state.history().lastEntry() : null)
                .flatMap(last -> between(last.getValue().timeMillis(), start / 1000, PassedTime.recorded(state))
                        .outsideTheRuns(restarts, last.getKey(), start));
    }

    private static LostTime between(long lastEventMillis, long end, long passedMillis) {
        return new LostTime((passedMillis < end ? Math.max(lastEventMillis, passedMillis) : lastEventMillis) + 1, end);
    }

    public boolean includes(long millis) {
        return fromMillis <= millis && millis < toMillis;
    }
}
