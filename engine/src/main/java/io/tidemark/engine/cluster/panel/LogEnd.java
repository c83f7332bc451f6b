package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Moment;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.engine.rpc.Message;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.Vouch;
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

/**
 * Finds the end of one table's log for reads, in the store and with the help of its sequencer. A server that trusts clocks first asks
 * the panel and the sequencer alone.
 */
public final class LogEnd {
    private static final Duration BETWEEN_ASKINGS = Duration.ofMillis(3);
    private static final Duration GATHERING_PER_READ = Duration.ofNanos(200_000);
    private static final int MOST_GATHERED = 5;
    private static final Duration LONGEST_VOUCHING = Duration.ofSeconds(1);
    private static final Duration LONGEST_WAIT_FOR_SLOTS = Duration.ofMillis(200);

    private final PanelService service;
    private final Scheduler scheduler;
    private final String tableId;
    private final Timeline timeline;
    private final ToOthers others = new ToOthers();
    private final BooleanSupplier sequencerIsSilent;
    private final SharedRuns<Boolean> rollCalls;
    private final SharedRuns<Head> renewals;
    /** A panel has heard nothing from before its time, so the store is read once after it has begun. */
    private final AtomicLong readSinceGeneration = new AtomicLong();

    private final AtomicInteger joined = new AtomicInteger();
    private volatile int lastShared;
    /** When a recent search for the end began, which succeeded. */
    private volatile @Nullable Moment confirmed;

    public LogEnd(
            PanelService service,
            String tableId,
            TableLog log,
            Timeline.PreviewListener previewListener,
            BooleanSupplier sequencerIsSilent) {
        this.sequencerIsSilent = sequencerIsSilent;
        this.service = service;
        this.scheduler = service.scheduler;
        this.tableId = tableId;
        this.timeline = new Timeline(log, scheduler, previewListener, others);
        this.rollCalls = new SharedRuns<>(scheduler, this::gather, this::callRoll);
        this.renewals = new SharedRuns<>(scheduler, this::latest);
    }

    public Timeline timeline() {
        return timeline;
    }

    /** A head with all that any server had acknowledged or shown when this call began. */
    public Head latest() {
        return confirm(timeline::fresh);
    }

    /** As {@link #latest}. If the store is slow to answer, the calling thread runs {@code meanwhile} as it waits. */
    public Head latest(Runnable meanwhile) {
        return confirm(() -> timeline.fresh(meanwhile));
    }

    /** A head with all that had been acknowledged that long before this call, by this server's clocks. Steady reads never wait. */
    public Head within(Duration lag) {
        Duration age = confirmed instanceof Moment last ? last.age(scheduler) : lag;
        if (age.compareTo(lag) >= 0) {
            return latest();
        }
        if (age.multipliedBy(2).compareTo(lag) > 0) {
            // If it fails, a later read waits for one of its own, and gets the error.
            var unused = renewals.next();
        }
        return timeline.known();
    }

    /** Catches up with an instant that the sequencer has published, with no request to the store if that still has the slots. */
    public void reach(long instant) {
        Head from = timeline.known();
        if (from.byTerms() && from.state().instant() < instant && !service.storeIsNear) {
            CompletableFuture<Optional<Vouch>> word = others.askSequencer(from);
            if (scheduler.awaitDone(word, LONGEST_WAIT_FOR_SLOTS)) {
                scheduler.await(word).ifPresent(vouch -> timeline.extend(from, vouch.batches()));
            }
        }
        if (timeline.known().state().instant() < instant) {
            timeline.promise(instant);
            latest();
        }
        timeline.reach(instant);
    }

    /** For another server's read. Empty unless this one is the sequencer. */
    public Optional<Message.Vouched> answer(Message.AskEnd question) {
        CompletableFuture<Optional<Vouch>> word = timeline.vouch();
        return (scheduler.awaitDone(word, LONGEST_VOUCHING) ? scheduler.await(word) : Optional.<Vouch>empty())
                .map(own -> new Message.Vouched(new Vouch(
                        own.term(), own.slot(), service.panelist.ownSlots().after(tableId, question.slot()))));
    }

    private Head confirm(Supplier<Head> reading) {
        Moment start = Moment.now(scheduler);
        Head end = service.asksPanel && isVouchedFor() ? timeline.known() : inStore(reading);
        confirmed = start;
        return end;
    }

    private Head inStore(Supplier<Head> reading) {
        long generation = service.records.known().generation();
        Head end = reading.get();
        readSinceGeneration.accumulateAndGet(generation, Math::max);
        return end;
    }

    private boolean isVouchedFor() {
        Panel panel = service.records.known();
        boolean vouched = panel.spansMachines() && mayAsk(panel) && !sequencerIsSilent.getAsBoolean() && joinRollCall();
        if (!vouched) {
            service.reviewSoon();
        }
        return vouched;
    }

    private boolean mayAsk(Panel panel) {
        return !panel.seats().isEmpty() && readSinceGeneration.get() == panel.generation();
    }

    private boolean joinRollCall() {
        joined.incrementAndGet();
        return scheduler.awaitWhileWanted(rollCalls.next());
    }

    /** A roll call costs as much as several lookups, so where they come thick it waits for more to share it. */
    private void gather() {
        if (lastShared > 1) {
            scheduler.sleep(GATHERING_PER_READ.multipliedBy(Math.min(lastShared - 1, MOST_GATHERED)));
        }
        lastShared = joined.getAndSet(0);
    }

    /** Whether the known head is now the latest. */
    private boolean callRoll() {
        long startNanos = scheduler.nanoTime();
        while (true) {
            Panel panel = service.records.known();
            if (!mayAsk(panel)) {
                return false;
            }
            Head from = timeline.known();
            Leader leader = from.state().leader();
            if (!(hear(panel, from, startNanos) instanceof Map<String, PanelCalls.Heard> heard)) {
                return false;
            }
            long published = from.slot();
            if (heard.get(leader.url()) instanceof PanelCalls.Heard sequencer) {
                if (sequencer.end().epoch() != leader.epoch()) {
                    return false;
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
                return false;
            }
            if (reached.slot() >= announced) {
                long leased = heard.values().stream()
                        .filter(one -> one.roll().leased())
                        .count();
                return leased == panel.seats().size() && panel.spansMachines();
            }
            // The sequencer is about to publish it. A reader of the store might find the next one so, and send others
            // there.
            if (announced > published + 1
                    || leader.url().isEmpty()
                    || scheduler.since(startNanos).compareTo(PanelCalls.PATIENCE) >= 0) {
                return false;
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

    private final class ToOthers implements Timeline.SlotListener {
        @Override
        public Runnable announce(long slot) {
            Runnable tell = () -> service.announcer.announce(tableId, slot);
            // Other servers may have a panel, though this one asks none.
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
        public CompletableFuture<Optional<Vouch>> askSequencer(Head from) {
            String url = from.state().leader().url();
            return url.isEmpty() || sequencerIsSilent.getAsBoolean()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : scheduler.fork(() ->
                            service.calls.askEnd(url, new Message.AskEnd(tableId, from.slot()), LONGEST_VOUCHING));
        }

        @Override
        public void published(Head head, byte[] batch) {
            service.panelist.ownSlots().add(tableId, head, batch);
        }
    }
}
