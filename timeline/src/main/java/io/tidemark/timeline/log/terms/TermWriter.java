package io.tidemark.timeline.log.terms;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LossCheck;
import io.tidemark.timeline.log.RequestRepeater;
import io.tidemark.timeline.log.SlotWriter;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.WitnessWriter;
import io.tidemark.timeline.log.terms.Segment.Kind;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes one term. Each step is the same two round trips: put an object under two names, and then see them in a listing
 * that shows the origin and no later term. Any later term must then see it too, since that lists after its own ballot.
 */
public final class TermWriter implements SlotWriter {
    /** The origin, a fence and a slot. */
    private static final int NAMES_TO_CONFIRM = 6;

    /** A store that is slow for all requests would only get more of them. */
    private static final int REQUESTS_UNTIL_OVERDUE = 2;

    private final TableLog table;
    private final TermLog log;
    private final TermReader reader;
    private final LossCheck losses;
    private final Scheduler scheduler;
    private final RequestRepeater repeater;
    private final List<WitnessWriter> witnesses;
    private volatile Term term;
    private long segments;
    private @Nullable Fence fence;
    /** Of the last slot. A fence ends no gap, since nobody asks the witness for it. */
    private volatile @Nullable Long confirmedNanos;

    TermWriter(TableLog table, TermReader reader, LossCheck losses, Scheduler scheduler, CompletableFuture<?> ended) {
        this.table = table;
        this.log = table.terms();
        this.reader = reader;
        this.losses = losses;
        this.scheduler = scheduler;
        this.repeater = new RequestRepeater(scheduler, ended);
        this.witnesses = WitnessWriter.allOf(table, scheduler, ended);
        this.term = Term.first(scheduler);
    }

    @Override
    public Optional<String> term() {
        return Optional.of(term.id());
    }

    @Override
    public Optional<Head> succeed(Head seen, boolean restored) {
        Top before = reader.awaitSuccessor();
        if (before.last() instanceof Segment last
                && last.kind() == Kind.OPENING
                && last.firstSlot() > seen.slot()
                && before.endsWithASlot()) {
            return Optional.empty();
        }
        if (!(depose(Term.after(before, scheduler), before, seen).orElse(null) instanceof Top top)) {
            return Optional.empty();
        }
        Head end = reader.readUnconfirmed(seen, top);
        // What made this server try no longer holds, so it leaves the log as it has found it.
        boolean outdated = !end.state().leader().equals(seen.state().leader())
                || end.state().header().dropped() != seen.state().header().dropped();
        return follow(top, end.slot(), outdated ? Kind.SEAL : Kind.OPENING) && !outdated
                ? Optional.of(end)
                : Optional.empty();
    }

    /** Ends the log's last term with none in its place. Any successor that tries meanwhile goes first. */
    void seal(Top before, Head known) {
        depose(Term.after(before, scheduler).yielding(), before, known)
                .ifPresent(top -> follow(top, Math.max(top.end(), known.slot()), Kind.SEAL));
    }

    /** Returns a listing with all that earlier terms can ever confirm. */
    private Optional<Top> depose(Term next, Top before, Head known) {
        term = next;
        scheduler.start(() -> log.holderOf(before.end(), before));
        List<String> ballots = new CopyOnWriteArrayList<>();
        return repeater.persistently(() -> {
                    LongSupplier witnessed = losses.askHighestWitnessed(repeater);
                    putTwice(Fence.blank(), () -> log.putOnce(nextBallot(ballots), Fence.blank()));
                    losses.reachAtLeast(witnessed.getAsLong());
                    long promised = losses.mustReach();
                    Top top = reader.top(TermLog.NAMES_WITH_BALLOTS);
                    losses.requireReached(Math.max(top.end(), known.slot()), promised, reader.locationAfter(top));
                    return judge(
                                    top,
                                    listed -> listed.names().stream()
                                                    .filter(ballots::contains)
                                                    .count()
                                            >= 2)
                            .map(_ -> top);
                })
                .filter(top -> !top.hasTermAfter(term));
    }

    private synchronized String nextBallot(List<String> used) {
        used.add(new Segment(term, 0, Kind.BALLOT, used.size() / 2)
                .fence()
                .both()
                .get(used.size() % 2));
        return used.getLast();
    }

    /** Begins this term's first segment. The last slot's writer may have been lost between its two puts. */
    private boolean follow(Top top, long lastSlot, Kind kind) {
        Segment holder = log.holderOf(lastSlot, top);
        if (top.copiesOfEnd() == 1) {
            repeater.persistently(() -> repeater.firstAnswer(overdueFor(Fence.blank()), () -> copyLastSlot(top)));
        }
        return begin(kind, lastSlot + 1, holder);
    }

    /** Empty until a listing shows two copies. One that has been trimmed needs none. */
    private Optional<Boolean> copyLastSlot(Top top) {
        Segment holder = Objects.requireNonNull(top.last());
        if (log.copiesOf(holder, top.end()).size() >= 2 || !(log.fenceOf(holder, top) instanceof Fence itsFence)) {
            return Optional.of(true);
        }
        try {
            byte[] bytes = itsFence.encrypt(top.end(), log.readSlot(itsFence, top.end()));
            log.putOnce(holder.furtherCopy(top.end(), Term.first(scheduler).token()), bytes);
        } catch (MissingObjectException trimmedOrLost) {
            if (log.top().hasTermAfter(term)) {
                return Optional.of(true);
            }
            throw trimmedOrLost;
        }
        return Optional.of(true).filter(_ -> log.copiesOf(holder, top.end()).size() >= 2);
    }

    @Override
    public boolean open(Head head) {
        return fence != null || begin(Kind.SEQUEL, head.slot() + 1, null);
    }

    @Override
    public boolean cut(Head head) {
        Segment current = Objects.requireNonNull(fence).segment();
        return head.slot() < current.firstSlot() || begin(Kind.SEQUEL, head.slot() + 1, current);
    }

    /** A put that stalls may lock its name, so the next try takes another. */
    private boolean begin(Kind kind, long firstSlot, @Nullable Segment previous) {
        for (Duration limit = overdueFor(Fence.blank()); !repeater.ended().isDone(); limit = limit.multipliedBy(2)) {
            Fence tried = Fence.withNewKey(new Segment(term, ++segments, kind, firstSlot), previous, scheduler);
            Pair names = tried.segment().fence();
            CompletableFuture<Boolean> givenUp = new CompletableFuture<>();
            RequestRepeater once = new RequestRepeater(scheduler, givenUp);
            Consumer<String> put = name -> once.persistently(() -> {
                log.putOnce(name, tried.encode());
                return Optional.of(true);
            });
            CompletableFuture<?> stored = scheduler.start(
                    () -> sideBySide(() -> put.accept(names.first()), () -> put.accept(names.second())));
            boolean inTime =
                    scheduler.awaitDone(CompletableFuture.anyOf(stored, repeater.ended()), limit) && stored.isDone();
            givenUp.complete(true);
            if (inTime) {
                scheduler.await(stored);
                Optional<Boolean> verdict = confirm(top -> top.shows(names));
                if (verdict.isPresent()) {
                    fence = tried;
                    log.remember(tried);
                    return verdict.get();
                }
                scheduler.sleep(RequestRepeater.RETRY_PAUSE);
            }
        }
        return false;
    }

    @Override
    public boolean write(Head before, Head next, byte[] batch) {
        long slot = next.slot();
        Fence current = Objects.requireNonNull(fence);
        byte[] bytes = current.encrypt(slot, batch);
        SlotPuts puts = new SlotPuts(
                log, current.segment(), slot, bytes, before.state().header().level());
        boolean written = repeater.persistently(() -> {
                    putTwice(bytes, puts::putNext);
                    long startNanos = scheduler.nanoTime();
                    // In a gap another server may have taken over, and the store may have lost its whole term.
                    LongSupplier witnessed = losses.isWithin(confirmedNanos, LossCheck.GAP)
                            ? () -> 0
                            : losses.askHighestWitnessed(repeater);
                    return confirm(puts::areShownBy).map(stored -> {
                        boolean sound = stored && !hidesALoss(current.segment(), slot, witnessed.getAsLong() >= slot);
                        // Only now, since a try that fails must leave the gap to the next.
                        confirmedNanos = startNanos;
                        return sound;
                    });
                })
                .orElse(false);
        if (written) {
            table.note(next);
            witnesses.forEach(witness -> witness.begin(slot));
        }
        return written;
    }

    /** A successor may also have taken this very slot for its own start, and then its term is listed. */
    private boolean hidesALoss(Segment segment, long slot, boolean witnessed) {
        if (witnessed && !log.top().hasTermAfter(term)) {
            log.withdraw(segment, slot);
        }
        return witnessed;
    }

    /** Returns once two puts have been answered. One that fails or is overdue is followed by the next. */
    private void putTwice(byte[] bytes, Runnable putNext) {
        Duration limit = overdueFor(bytes);
        AtomicBoolean answered = new AtomicBoolean();
        Runnable untilAnswered = () -> repeater.persistently(() -> repeater.firstAnswer(limit, () -> {
            long startNanos = scheduler.nanoTime();
            putNext.run();
            if (!answered.getAndSet(true)) {
                reader.notePut(scheduler.since(startNanos));
            }
            return Optional.of(true);
        }));
        sideBySide(untilAnswered, untilAnswered);
    }

    private void sideBySide(Runnable first, Runnable second) {
        CompletableFuture<?> beside = scheduler.start(second);
        first.run();
        scheduler.await(beside);
    }

    /** Empty if it must be put again. */
    private Optional<Boolean> confirm(Predicate<Top> shows) {
        return repeater.persistently(() -> Optional.of(repeater.firstAnswer(
                        overdueFor(Fence.blank()), () -> judge(reader.top(NAMES_TO_CONFIRM), shows))))
                .orElse(Optional.of(false));
    }

    private Optional<Boolean> judge(Top top, Predicate<Top> shows) {
        if (top.hasTermAfter(term)) {
            return Optional.of(false);
        }
        return shows.test(top) ? Optional.of(true) : Optional.empty();
    }

    private Duration overdueFor(byte[] bytes) {
        return Collections.max(
                List.of(RequestRepeater.overdueFor(bytes), reader.requestTime().multipliedBy(REQUESTS_UNTIL_OVERDUE)));
    }
}
