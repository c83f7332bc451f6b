package io.tidemark.engine.cluster.server;

import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.Rested;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** How a sequencer leaves an idle table: it does the upkeep that is due, and enters the time of the next in the wake schedule. */
record Hibernation(Host host, Timeline timeline) {
    private static final Duration SOONEST_VISIT = Duration.ofSeconds(10);
    private static final Duration LATEST_VISIT = Duration.ofDays(1);
    private static final Duration VISIT_AFTER_TROUBLE = Duration.ofMinutes(10);
    /** Upkeep that depends on the clock is late by at most one part in this many of its period. */
    private static final int VISITS_PER_PERIOD = 8;

    private static final Duration LONGEST_RHYTHM = Duration.ofMinutes(2);
    private static final int MISSED_BEATS = 3;

    static boolean mustStayOpen(Leadership leadership) {
        TableState state = leadership.term().state();
        return (state.following() != null && !leadership.follower().mayRest())
                || leadership.absentStores().isBehind()
                || !state.pins().isEmpty()
                || state.indexes().values().stream()
                        .anyMatch(index ->
                                index.building() || !index.coverage().merges().isEmpty());
    }

    /** A writer that commits every half minute should not pay for a takeover each time. */
    static Duration patienceFor(TableState state) {
        List<Event> last = work(state)
                .filter(event -> event.kind() == Event.Kind.COMMIT)
                .limit(2)
                .toList();
        Duration gap = Duration.ofMillis(
                last.size() < 2
                        ? 0
                        : last.getFirst().timeMillis() - last.getLast().timeMillis());
        return gap.compareTo(LONGEST_RHYTHM) > 0 ? Duration.ZERO : gap.multipliedBy(MISSED_BEATS);
    }

    /** The time to the next visit of a table whose upkeep has just been done. */
    static Duration pauseFor(TableState state) {
        Retention retention = state.header().retention();
        // A followed table takes no uploads.
        long requestSeconds = state.following() == null ? retention.requestSeconds() : Long.MAX_VALUE;
        long seconds = Math.min(requestSeconds, retention.eraseSeconds()) / VISITS_PER_PERIOD;
        if (work(state)
                .findFirst()
                .filter(last -> last.instant() > state.horizon())
                .isPresent()) {
            seconds = Math.min(seconds, retention.instantSeconds() + SOONEST_VISIT.toSeconds());
        }
        return Duration.ofSeconds(Math.clamp(seconds, SOONEST_VISIT.toSeconds(), LATEST_VISIT.toSeconds()));
    }

    /** Returns false if the upkeep could not be done. */
    boolean tidy(Leadership leadership) {
        Term term = leadership.term();
        return host.board().slots() > 0
                && term.lifetime().attempt("Tidying table " + term.state().name(), () -> {
                    leadership.jobs().compactBeforeResting();
                    leadership.jobs().clean(term.state().header().retention(), Long.MAX_VALUE, Effort.BACKGROUND);
                    leadership.jobs().eraseIfDue();
                    term.confirmedState();
                });
    }

    /** Cleanup times an Iceberg client's abandoned files in its own memory, so the table waits with them. */
    boolean awaitsClientFiles(TableState state) {
        return state.following() == null
                && host.node().store().list(state.paths().incoming(), Integer.MAX_VALUE).stream()
                        .anyMatch(file -> state.ledger().canStillCommit(file.location()));
    }

    /** The record comes first. After a crash in between, the wake schedule still has the table as awake. */
    void leave(Leadership leadership, boolean tidied) {
        Term term = leadership.term();
        Optional<Duration> forAges = leadership.jobs().visitForAges();
        String mark = term.state().following() == null
                ? null
                : leadership.follower().stop().orElse(null);
        TableState state = term.record(new Rested(mark)).state();
        term.sequencer().close();
        long now = term.scheduler().nowMillis();
        Duration pause = pauseFor(state);
        boolean indebted = state.indexes().values().stream()
                .anyMatch(index -> !index.coverage().debt().isEmpty());
        // A stalled server may yet give it its name.
        boolean unnamed = state.following() != null && mark == null;
        if ((!tidied || indebted || unnamed) && pause.compareTo(VISIT_AFTER_TROUBLE) > 0) {
            pause = VISIT_AFTER_TROUBLE;
        }
        if (forAges.isPresent()) {
            pause = Collections.min(List.of(pause, forAges.get().plus(SOONEST_VISIT)));
        }
        long visit = Math.min(now + pause.toMillis(), nextErasure(state, now));
        // The log holds index values, and no sequencer will be there to trim it.
        Head head = timeline.known();
        timeline.keepOnlyACheckpoint(head);
        WakeSchedule.Entry entry = new WakeSchedule.Entry(visit, state.instant(), state.id(), mark);
        if (state.following() instanceof Following following) {
            String version = mark == null || state.header().level() < WakeSchedule.Source.VERSION_LEVEL
                    ? null
                    : term.node()
                            .sources()
                            .versionWith(following.source(), mark)
                            .orElse(null);
            host.wakeSchedule().add(entry, new WakeSchedule.Source(following.source(), version));
        } else {
            host.wakeSchedule().add(entry);
        }
        // The call after a retirement may have come before that entry.
        term.node().store().health().learnOfRetirements();
        if (leadership.absentStores().isBehind()) {
            host.wakeSchedule().add(new WakeSchedule.Entry(now, state.instant(), state.id()));
        }
    }

    /** The next time by which a file with dead rows must be rewritten. */
    private static long nextErasure(TableState state, long nowMillis) {
        return state.filesAt(state.instant(), FileTrait.WITH_VECTOR)
                .map(DataFile::vector)
                .filter(Objects::nonNull)
                .mapToLong(vector -> state.header().retention().erasureDeadline(vector.sinceMillis(), nowMillis))
                .filter(deadline -> deadline > nowMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Latest first, without the comings and goings of sequencers. */
    private static Stream<Event> work(TableState state) {
        return state.history().descendingMap().values().stream()
                .filter(event -> event.kind() != Event.Kind.FENCE
                        && event.kind() != Event.Kind.RESTORE
                        && event.kind() != Event.Kind.REST);
    }
}
