package io.tidemark.timeline.state;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The time between a backup and its restore, in which commits that are lost may have been current. Its end is not part of it. */
public record LostTime(long fromMillis, long toMillis) {

    /** No table reaches it but by a restore, whose instant is the microsecond at which a server noticed it. */
    private static final long LEAST_RESTORED_INSTANT = 1L << 36;

    public static List<LostTime> in(TableState state) {
        Stream<LostTime> retained = state.history().tailMap(LEAST_RESTORED_INSTANT, true).values().stream()
                .filter(event -> event.kind() == Event.Kind.RESTORE)
                .flatMap(restore -> Stream.ofNullable(state.history().lowerEntry(restore.instant()))
                        .map(Map.Entry::getValue)
                        .map(last -> between(last, restore, PassedTime.recorded(state))));
        return Stream.concat(beforeTheFirstEvent(state), retained)
                .filter(lost -> lost.fromMillis < lost.toMillis)
                .toList();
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

    private static LostTime between(Event last, Event restore, long passedMillis) {
        long end = restoredBy(restore);
        return new LostTime(
                (passedMillis < end ? Math.max(last.timeMillis(), passedMillis) : last.timeMillis()) + 1, end);
    }

    public boolean includes(long millis) {
        return fromMillis <= millis && millis < toMillis;
    }
}
