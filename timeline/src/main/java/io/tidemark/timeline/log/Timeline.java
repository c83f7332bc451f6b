package io.tidemark.timeline.log;

import io.tidemark.core.Scheduler;
import io.tidemark.core.Signal;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.log.numbered.NumberedReader;
import io.tidemark.timeline.log.terms.TermReader;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One server's view of a table's log. It follows the log, and gives reads that see every acknowledged commit. */
public final class Timeline {
    /** A read waits this long for the confirmation in flight, and then starts its own beside it. */
    private static final Duration PATIENCE = Duration.ofMillis(10);

    /** A quicker confirmation is not worth a change of threads. */
    private static final Duration SLOW = Duration.ofNanos(300_000);

    /** Longer than a store's hiccup, and than a takeover. */
    private static final Duration LASTING_TROUBLE = Duration.ofSeconds(5);

    /** After that nobody has asked for long enough that the last failure says nothing. */
    private static final Duration FAILURE_REMEMBERED = Duration.ofSeconds(30);

    private static final int MOST_OVERTAKERS = 4;
    private static final int MOST_SIGHTINGS = 4;

    /** Hears of a new slot two requests before it is confirmed, and so also of one that is no part of the history. */
    public interface PreviewListener {
        void sighted(Supplier<List<Change>> unconfirmed);
    }

    /** Lets other servers learn of a slot before this one shows it to anyone. */
    public interface SlotListener {
        /** Begins to tell of a slot that is in the store. Running the result waits until that is done. */
        default Runnable announce(long slot) {
            return () -> {};
        }

        /** This server has announced a slot that changes the sequencer. Waits until that may be acknowledged. */
        default void fenced(long slot) {}

        /** Starts to ask another server, which that head names as the sequencer. It never fails. */
        default CompletableFuture<Optional<Vouch>> askSequencer(Head from) {
            return CompletableFuture.completedFuture(Optional.empty());
        }

        /** This server's sequencer is about to acknowledge the batch. Never waits. */
        default void published(Head head, byte[] batch) {}
    }

    private final TableLog log;
    private final SlotListener slotListener;
    private final PreviewListener previewListener;
    private final Scheduler scheduler;
    private final LossCheck losses;
    private final View view = new View();
    private final TermReader terms;
    private final NumberedReader numbered;
    private final AtomicReference<@Nullable Sequencer> own = new AtomicReference<>();
    private final Signal advances = new Signal();
    private volatile Head head = Head.START;
    private @Nullable CompletableFuture<Head> nextConfirmation;
    private boolean confirming;
    private volatile boolean slow;
    private int overtakers;

    /** When the first attempt after the last success began, and when the last failure came. */
    private volatile @Nullable Long tryingSinceNanos;

    private volatile @Nullable Long failedNanos;
    private final AtomicLong sighted = new AtomicLong();
    private final AtomicLong promisedInstant = new AtomicLong();

    public Timeline(TableLog log, Scheduler scheduler) {
        this(log, scheduler, unconfirmed -> {});
    }

    public Timeline(TableLog log, Scheduler scheduler, PreviewListener previewListener) {
        this(log, scheduler, previewListener, new SlotListener() {});
    }

    public Timeline(TableLog log, Scheduler scheduler, PreviewListener previewListener, SlotListener slotListener) {
        this.slotListener = slotListener;
        this.log = log;
        this.previewListener = previewListener;
        this.scheduler = scheduler;
        this.losses = new LossCheck(log, scheduler);
        this.terms = new TermReader(log, view, losses, scheduler);
        this.numbered = log.numbered().reader(view, losses, scheduler);
    }

    public TableLog log() {
        return log;
    }

    /** Whether {@link #known} answers with no request to the store. */
    public boolean loaded() {
        return head.slot() > 0;
    }

    /** The newest head seen so far: true, but perhaps not the latest. */
    public Head known() {
        Head seen = head;
        return seen.slot() == 0 ? fresh() : seen;
    }

    /** A head at least as new as the log was when this call began. Concurrent calls share one confirmation. */
    public Head fresh() {
        return await(join(Runnable::run));
    }

    /** As {@link #fresh}. If the store is slow to answer, the calling thread runs {@code meanwhile} as it waits. */
    public Head fresh(Runnable meanwhile) {
        if (!slow) {
            return fresh();
        }
        CompletableFuture<Head> confirmation = join(scheduler::start);
        meanwhile.run();
        return await(confirmation);
    }

    /** Never a confirmation in flight: it may have looked before this call began. */
    private CompletableFuture<Head> join(Executor starter) {
        CompletableFuture<Head> confirmation;
        boolean first;
        synchronized (this) {
            confirmation = Objects.requireNonNullElseGet(nextConfirmation, CompletableFuture::new);
            first = !confirming;
            confirming = true;
            nextConfirmation = first ? null : confirmation;
        }
        if (first) {
            starter.execute(() -> confirm(confirmation));
        }
        return confirmation;
    }

    private Head await(CompletableFuture<Head> confirmation) {
        if (head.slot() > 0 && !scheduler.awaitDone(confirmation, PATIENCE) && claimToOvertake(confirmation)) {
            complete(confirmation, true);
            synchronized (this) {
                overtakers--;
            }
        }
        return scheduler.awaitWhileWanted(confirmation);
    }

    /** A sequencer has published the instant. From now on, a log that ends before it is damaged. */
    public void promise(long instant) {
        promisedInstant.accumulateAndGet(instant, Math::max);
    }

    /** Applies the slots after a head as their sequencer has handed them on, which it does only once they are durable. */
    public void extend(Head from, List<byte[]> published) {
        view.sight(from.slot(), published);
        view.advance(view.replay(from, published, log::describe));
    }

    /** As {@link #promise}, and catches up with it. */
    public void reach(long instant) {
        promise(instant);
        if (head.state().instant() < instant) {
            fresh();
        }
        losses.noteInStep();
    }

    /** As {@link #fresh}, but also makes sure that the end found is not a hole left by a lost slot. */
    public Head freshAndWhole() {
        CompletableFuture<?> asked = losses.askWitness();
        numbered.beforeFencing(head);
        Head beside = head.byTerms() ? fresh() : Head.START;
        boolean witnessed = losses.awaitBeforeFencing(asked);
        if (!beside.byTerms() || beside.slot() < losses.mustReach()) {
            numbered.requireNoHoleAfter(fresh());
        }
        if (!witnessed && !losses.inStep()) {
            return freshAndWhole();
        }
        losses.noteInStep();
        return head;
    }

    /** Whether such a record lies between the instant and the known head. True too if that part of the log is trimmed. */
    public boolean mayHaveRecorded(Predicate<Change> wanted, long afterInstant) {
        return RecentRecords.mayHave(log, scheduler, known(), afterInstant, wanted);
    }

    /** An instant that this server had reached before it restarted, and has since found the log to lack. */
    public OptionalLong lostInstant() {
        return loaded() ? OptionalLong.empty() : losses.lostInstant();
    }

    /** For the slots after this head. */
    SlotWriter writer(Head head, CompletableFuture<?> ended) {
        SlotWriter writer = terms.writer(ended);
        return head.byTerms() ? writer : log.numbered().writer(writer, losses, scheduler, ended);
    }

    void sequencedBy(Sequencer sequencer) {
        own.set(sequencer);
        sequencer.ended().thenRun(() -> own.compareAndSet(sequencer, null));
    }

    /** The word of this server's sequencer, with no batches. Empty if it has none. */
    public CompletableFuture<Optional<Vouch>> vouch() {
        return own.get() instanceof Sequencer sequencer
                ? sequencer.vouch()
                : CompletableFuture.completedFuture(Optional.empty());
    }

    /**
     * For a table that rests or is dropped. Any other keeps the witnesses of trimmed slots until its sequencer tidies them,
     * since they show a numbered log's trim whose boundary was lost at once.
     */
    public void keepOnlyACheckpoint(Head last) {
        log.writeCheckpoint(last);
        if (last.byTerms()
                && (last.state().header().dropped()
                        || last.state().leader().url().isEmpty())) {
            terms.sealAfter(last);
        }
        log.trimThrough(last.slot());
        log.witnesses().forEach(each -> each.forgetThrough(last.slot()));
    }

    /** Frees the memory of a table that is known to be dropped, and returns what remains. */
    public synchronized Head forgetDroppedContents() {
        log.forgetNote();
        head = new Head(head.slot(), head.token(), head.state().emptied());
        return head;
    }

    /** Raised when the known head moves. */
    public Signal advances() {
        return advances;
    }

    /** For this server's sequencer. Other servers ask only the sequencer that they know, so a change of it is announced. */
    void tellOthers(Head durable, byte[] batch) {
        if (durable.state().leader().epoch() != head.state().leader().epoch()) {
            view.announce(durable.slot()).run();
            slotListener.fenced(durable.slot());
        }
        slotListener.published(durable, batch);
    }

    Head publish(Head durable) {
        synchronized (this) {
            if (durable.slot() <= head.slot()) {
                return head;
            }
            head = durable;
        }
        advances.raise();
        return durable;
    }

    private void confirm(CompletableFuture<Head> confirmation) {
        long startNanos = scheduler.nanoTime();
        complete(confirmation, false);
        slow = scheduler.since(startNanos).compareTo(SLOW) > 0;
        CompletableFuture<Head> next;
        synchronized (this) {
            next = nextConfirmation;
            nextConfirmation = null;
            confirming = next != null;
        }
        if (next != null) {
            scheduler.start(() -> confirm(next));
        }
    }

    private void complete(CompletableFuture<Head> confirmation, boolean overtaking) {
        long startNanos = scheduler.nanoTime();
        if (tryingSinceNanos == null || isForgotten(failedNanos)) {
            tryingSinceNanos = startNanos;
        }
        failedNanos = null;
        try {
            // Others share it, so it does not end with this thread's request.
            Head end = scheduler.forAll(() -> findEnd(head, overtaking));
            tryingSinceNanos = null;
            confirmation.complete(end);
        } catch (RuntimeException | Error e) {
            failedNanos = scheduler.nanoTime();
            confirmation.completeExceptionally(e);
        }
    }

    private Head findEnd(Head from, boolean overtaking) {
        if (from.slot() == 0) {
            return terms.load(() -> numbered.findEnd(from, false));
        }
        Head reached = from.byTerms() ? from : numbered.findEnd(from, overtaking);
        return reached.byTerms() ? terms.findEnd(reached, overtaking) : reached;
    }

    /** Whether every attempt to read the log has failed or waited for seconds on end. */
    public boolean isUnreadable() {
        Long failed = failedNanos;
        return tryingSinceNanos instanceof Long since
                && !isForgotten(failed)
                && (failed == null ? scheduler.nanoTime() : failed) - since >= LASTING_TROUBLE.toNanos();
    }

    private boolean isForgotten(@Nullable Long failed) {
        return failed != null && scheduler.since(failed).compareTo(FAILURE_REMEMBERED) > 0;
    }

    private synchronized boolean claimToOvertake(CompletableFuture<Head> confirmation) {
        if (!confirmation.equals(nextConfirmation) || overtakers == MOST_OVERTAKERS) {
            return false;
        }
        nextConfirmation = null;
        overtakers++;
        return true;
    }

    private final class View implements LogView {
        @Override
        public Head head() {
            return head;
        }

        @Override
        public CompletableFuture<Optional<Vouch>> askSequencer(Head from, boolean evenIfRemote) {
            return own.get() != null || !evenIfRemote ? vouch() : slotListener.askSequencer(from);
        }

        @Override
        public void sight(long after, List<byte[]> batches) {
            for (int i = 0; i < Math.min(batches.size(), MOST_SIGHTINGS); i++) {
                long slot = after + 1 + i;
                byte[] batch = batches.get(i);
                if (sighted.getAndAccumulate(slot, Math::max) < slot) {
                    previewListener.sighted(
                            () -> TableLog.decode(batch, log.describe(slot)).changes());
                }
            }
        }

        /** What a reader finds in the store may not be published yet, and no later read may go back on it. */
        @Override
        public Runnable announce(long slot) {
            return slot > head.slot() ? slotListener.announce(slot) : () -> {};
        }

        @Override
        public Head replay(Head from, List<byte[]> batches, LongFunction<String> locationOfSlot) {
            Head reached = from;
            for (byte[] batch : batches) {
                // This server's own sequencer, or another confirmation, may have applied the slot already.
                Head shared = head;
                reached = shared.slot() == reached.slot() + 1
                        ? shared
                        : log.replay(reached, batch, locationOfSlot.apply(reached.slot() + 1));
            }
            return reached;
        }

        @Override
        public Head advance(Head confirmed) {
            if (confirmed.slot() > head.slot()) {
                log.note(confirmed);
            }
            return publish(confirmed);
        }

        @Override
        public Head awaitSearchInTurn() {
            return scheduler.await(join(Runnable::run));
        }

        @Override
        public long promisedInstant() {
            return promisedInstant.get();
        }
    }
}
