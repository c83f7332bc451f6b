package io.tidemark.engine.cluster.panel;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Moment;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Leader;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the end of one table's log for reads: from the panel and the sequencer if they all answer, or else in the store. */
public final class LogEnd {
    private static final Duration BETWEEN_ASKINGS = Duration.ofMillis(3);
    private static final Duration GATHERING_PER_READ = Duration.ofNanos(200_000);
    private static final int MOST_GATHERED = 5;
    /** A read of a known instant waits no longer for a store that may be away. */
    private static final Duration STORE_PATIENCE = Duration.ofSeconds(1);

    /** What other nodes could say of the known head. */
    private enum Word {
        NONE,
        /** It is the latest that they know of, but they have not lately seen the store. */
        UNLEASED,
        LATEST
    }

    private final PanelService service;
    private final Scheduler scheduler;
    private final String tableId;
    private final Timeline timeline;
    private final BooleanSupplier sequencerIsSilent;
    private final SharedRuns<Word> rollCalls;
    private final SharedRuns<Head> storeReadings;
    /** A panel has heard nothing from before its time, so the store is read once after it has begun. */
    private final AtomicLong readSinceGeneration = new AtomicLong();

    private final AtomicInteger joined = new AtomicInteger();
    private volatile int lastShared;
    /** When a read last did without the store, unless that has answered since. */
    private volatile @Nullable Moment missedStore;

    public LogEnd(
            PanelService service,
            String tableId,
            TableLog log,
            Timeline.Lookout lookout,
            BooleanSupplier sequencerIsSilent) {
        this.sequencerIsSilent = sequencerIsSilent;
        this.service = service;
        this.scheduler = service.scheduler;
        this.tableId = tableId;
        this.timeline = new Timeline(log, scheduler, lookout, new ToPanel());
        this.rollCalls = new SharedRuns<>(scheduler, this::gather, this::callRoll);
        this.storeReadings = new SharedRuns<>(scheduler, () -> inStore(timeline::fresh));
    }

    public Timeline timeline() {
        return timeline;
    }

    /** A head with all that any server had acknowledged or shown when this call began. */
    public Head latest() {
        return isVouchedFor() ? timeline.known() : inStore(timeline::fresh);
    }

    /** As {@link #latest}. If the store is slow to answer, the calling thread runs {@code meanwhile} as it waits. */
    public Head latest(Runnable meanwhile) {
        return isVouchedFor() ? timeline.known() : inStore(() -> timeline.fresh(meanwhile));
    }

    /**
     * As {@link #latest}, since the table may have been dropped or the instant expired. But while the store is away, it is
     * enough that no node which could know of that does. No later table of the name has that instant.
     */
    public Head including(long instant) {
        Word word = ask();
        Head known = timeline.known();
        if (word == Word.LATEST) {
            return known;
        }
        // A sequencer that waits for the store vouches for nothing in its pings, but answers the roll.
        boolean unasked = word == Word.NONE && !service.storeIsNear && sequencerIsSilent.getAsBoolean();
        if (instant > known.state().instant()
                || known.state().header().level() < TableCreated.SUCCESSION_LEVEL
                || (word == Word.NONE && !unasked && !isAlone(known))) {
            return inStore(timeline::fresh);
        }
        boolean justMissed =
                missedStore instanceof Moment last && last.age(scheduler).compareTo(STORE_PATIENCE) < 0;
        CompletableFuture<Head> reading = storeReadings.next();
        if (scheduler.awaitDone(reading, justMissed ? Duration.ZERO : STORE_PATIENCE)
                && !(reading.isCompletedExceptionally()
                        && reading.exceptionNow() instanceof TidemarkException failure
                        && failure.code() == ErrorCode.UNAVAILABLE)) {
            return scheduler.await(reading);
        }
        // A panel that has just thawed has seen the store by now, unless that is really away.
        if ((unasked || (!justMissed && word != Word.NONE)) && joinRollCall() == Word.NONE) {
            return scheduler.await(reading);
        }
        missedStore = !reading.isDone() || reading.isCompletedExceptionally() ? Moment.now(scheduler) : null;
        return timeline.known();
    }

    public boolean storeIsAway() {
        return missedStore != null;
    }

    /** Catches up with an instant that the sequencer has published. */
    public void reach(long instant) {
        if (timeline.known().state().instant() < instant) {
            timeline.promise(instant);
            latest();
        }
        timeline.reach(instant);
    }

    private boolean isAlone(Head known) {
        Leader leader = known.state().leader();
        return service.isOnlyServer()
                && service.records.known().seats().isEmpty()
                && (leader.asleep()
                        || leader.url().equals(service.calls.ownSeat().url()));
    }

    private Head inStore(Supplier<Head> reading) {
        long generation = service.records.known().generation();
        Head end = reading.get();
        readSinceGeneration.accumulateAndGet(generation, Math::max);
        missedStore = null;
        return end;
    }

    private boolean isVouchedFor() {
        if (service.storeIsNear || service.records.known().spansMachines()) {
            return ask() == Word.LATEST;
        }
        service.reviewSoon();
        return false;
    }

    private Word ask() {
        if (service.storeIsNear) {
            return Word.NONE;
        }
        Word word = mayAsk(service.records.known()) && !sequencerIsSilent.getAsBoolean() ? joinRollCall() : Word.NONE;
        if (word == Word.NONE) {
            service.reviewSoon();
        }
        return word;
    }

    /** A server of an older release tells no panel of its fence, but it cannot take over a table of this level. */
    private boolean mayAsk(Panel panel) {
        return !panel.seats().isEmpty()
                && readSinceGeneration.get() == panel.generation()
                && timeline.known().state().header().level() >= Panel.FEATURE_LEVEL;
    }

    private Word joinRollCall() {
        joined.incrementAndGet();
        return scheduler.await(rollCalls.next());
    }

    /** A roll call costs as much as several lookups, so where they come thick it waits for more to share it. */
    private void gather() {
        if (lastShared > 1) {
            scheduler.sleep(GATHERING_PER_READ.multipliedBy(Math.min(lastShared - 1, MOST_GATHERED)));
        }
        lastShared = joined.getAndSet(0);
    }

    private Word callRoll() {
        long startNanos = scheduler.nanoTime();
        while (true) {
            Panel panel = service.records.known();
            if (!mayAsk(panel)) {
                return Word.NONE;
            }
            Head from = timeline.known();
            Leader leader = from.state().leader();
            if (!(hear(panel, from, startNanos) instanceof Map<String, PanelCalls.Heard> heard)) {
                return Word.NONE;
            }
            long published = from.slot();
            if (heard.get(leader.url()) instanceof PanelCalls.Heard sequencer) {
                if (sequencer.end().epoch() != leader.epoch()) {
                    return Word.NONE;
                }
                published = sequencer.end().published();
                timeline.extend(from, sequencer.end().batches());
            }
            long announced = heard.values().stream()
                    .mapToLong(one -> one.end().announced())
                    .max()
                    .orElse(0);
            Head reached = timeline.known();
            if (reached.slot() < published || reached.state().leader().epoch() != leader.epoch()) {
                return Word.NONE;
            }
            if (reached.slot() >= announced) {
                long leased = heard.values().stream()
                        .filter(one -> one.roll().leased())
                        .count();
                return leased == panel.seats().size() && panel.spansMachines() ? Word.LATEST : Word.UNLEASED;
            }
            // The sequencer is about to publish it. A reader of the store might find the next one so, and send others
            // there.
            if (announced > published + 1
                    || leader.url().isEmpty()
                    || scheduler.since(startNanos).compareTo(PanelCalls.PATIENCE) >= 0) {
                return Word.NONE;
            }
            scheduler.sleep(BETWEEN_ASKINGS);
        }
    }

    /** By URL. Null unless the sequencer and the whole panel answer, and none has heard of the panel's end. */
    private @Nullable Map<String, PanelCalls.Heard> hear(Panel panel, Head from, long startNanos) {
        Message.Asked asked = new Message.Asked(tableId, from.slot());
        Map<String, CompletableFuture<Optional<PanelCalls.Heard>>> replies = new LinkedHashMap<>();
        panel.seats()
                .forEach(seat ->
                        replies.put(seat.url(), service.calls.ask(seat.url(), panel.generation(), true, asked)));
        String sequencer = from.state().leader().url();
        if (!sequencer.isEmpty()) {
            replies.computeIfAbsent(sequencer, url -> service.calls.ask(url, panel.generation(), false, asked));
        }
        Map<String, PanelCalls.Heard> heard = new HashMap<>();
        replies.forEach((url, reply) -> {
            if (scheduler.awaitDone(reply, left(startNanos))) {
                reply.resultNow().ifPresent(one -> heard.put(url, one));
            }
        });
        boolean whole = panel.seats().stream()
                .allMatch(seat -> heard.get(seat.url()) instanceof PanelCalls.Heard one
                        && one.roll().life().equals(seat.life())
                        && !one.roll().sealed());
        return whole && heard.size() == replies.size() ? heard : null;
    }

    private Duration left(long startNanos) {
        return Collections.max(List.of(Duration.ZERO, PanelCalls.PATIENCE.minus(scheduler.since(startNanos))));
    }

    private final class ToPanel implements Timeline.Herald {
        @Override
        public Runnable announce(long slot) {
            Runnable tell = () -> service.announcer.announce(tableId, slot);
            // The same store may be distant for other servers, which then have a panel.
            if (service.storeIsNear) {
                return tell;
            }
            CompletableFuture<?> told = scheduler.start(tell);
            return () -> scheduler.await(told);
        }

        @Override
        public void fenced(long slot) {
            service.announcer.outlastLostPanel(new Message.Announce(tableId, slot));
        }

        @Override
        public void published(Head head, byte[] batch) {
            if (!service.storeIsNear) {
                service.panelist.ownSlots().add(tableId, head, batch);
            }
        }
    }
}
