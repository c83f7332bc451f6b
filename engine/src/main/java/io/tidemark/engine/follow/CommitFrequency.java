package io.tidemark.engine.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Settings;
import io.tidemark.engine.source.Sources;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** How often a source commits, and so how often it is worth a look. */
final class CommitFrequency {
    static final Duration SHORTEST_GAP = Duration.ofMillis(500);

    private static final int COMMITS_REMEMBERED = 8;
    private static final int IDLE_TIMES_OF_A_BUSY_BEAT = 18;
    private static final int LOOKS_PER_BEAT = 20;

    /** With no beat, a look comes after this part of the time for which nothing has happened. */
    private static final int PARTS_OF_THE_QUIET = 4;

    private final Scheduler clock;
    private final Duration longestBusyBeat;
    private final Deque<Long> newestFirstNanos = new ArrayDeque<>();
    private long stirredNanos;
    private long notedThrough;

    CommitFrequency(Scheduler clock, Settings settings, TableState state) {
        this.longestBusyBeat = Duration.ofMillis(settings.idleMillis() * IDLE_TIMES_OF_A_BUSY_BEAT);
        this.clock = clock;
        this.stirredNanos = clock.nanoTime();
        note(state);
    }

    /** Takes up the snapshots that the table has followed since the last call. */
    synchronized void note(TableState state) {
        long now = clock.nanoTime();
        List<Event> followed = state.history().tailMap(notedThrough, false).descendingMap().values().stream()
                .filter(event -> event.kind() == Event.Kind.SNAPSHOT)
                .limit(COMMITS_REMEMBERED)
                .toList();
        for (Event event : followed.reversed()) {
            long ageMillis = Math.clamp(
                    clock.nowMillis() - event.timeMillis(),
                    0,
                    Duration.ofDays(1).toMillis());
            newestFirstNanos.addFirst(now - Duration.ofMillis(ageMillis).toNanos());
            stirredNanos = now;
            if (newestFirstNanos.size() > COMMITS_REMEMBERED) {
                newestFirstNanos.removeLast();
            }
        }
        notedThrough = state.instant();
    }

    /** Since the last commit was noted, or else since the start. */
    synchronized Duration quiet() {
        return clock.since(stirredNanos);
    }

    boolean isBusy() {
        return beat().isPresent();
    }

    Duration gapOfLooks() {
        Duration gap = beat().map(beat -> beat.dividedBy(LOOKS_PER_BEAT))
                .orElseGet(() -> quiet().dividedBy(PARTS_OF_THE_QUIET));
        return Duration.ofNanos(Math.clamp(gap.toNanos(), SHORTEST_GAP.toNanos(), Sources.GAP_WHILE_IDLE.toNanos()));
    }

    /** The shortest mean gap of the last few commits, with the time since counted in. So it quickens at once and slows gradually. */
    private synchronized Optional<Duration> beat() {
        List<Long> times = List.copyOf(newestFirstNanos);
        return IntStream.range(1, times.size())
                .mapToObj(gaps -> clock.since(times.get(gaps)).dividedBy(gaps))
                .min(Comparator.naturalOrder())
                .filter(beat -> beat.compareTo(longestBusyBeat) <= 0);
    }
}
