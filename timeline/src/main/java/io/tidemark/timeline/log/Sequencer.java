package io.tidemark.timeline.log;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Signal;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Draft;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.change.Verdict;
import io.tidemark.timeline.state.PassedTime;
import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to one table's log, from its own fence until another server's. One thread decides a batch of changes, writes
 * it as one object, and only then publishes the state and replies. That thread is the table's lock, and an idle
 * table has none.
 */
public final class Sequencer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
    private static final int MAX_BATCH_CHANGES = 1024;
    private static final Duration IDLE_WAIT = Duration.ofSeconds(1);

    private static final Fenced LEAVING = new Fenced("");

    private record Request(
            Change change,
            @Nullable EncodedChange encoded,
            @Nullable RuntimeException unreadable,
            @Nullable String caller,
            boolean joinsPrevious,
            Runnable premise,
            Completion completion,
            CompletableFuture<Outcome> reply) {}

    /** A reply that waits for its batch to be durable. */
    private interface Reply {
        void send(Duration lockTime);
    }

    /** Records nothing, so its outcome is the state of a confirmed sequencer. */
    private record Barrier() implements Change {
        @Override
        public Verdict decide(TableState state) {
            return new Verdict.AlreadyDone(state.instant());
        }

        @Override
        public void apply(Draft draft) {
            throw new IllegalStateException("A barrier is never recorded");
        }
    }

    /** Asks for a {@link #cut}, and gets its head. */
    private record Cut(CompletableFuture<Head> head) implements Change {
        @Override
        public Verdict decide(TableState state) {
            throw new IllegalStateException("A cut is never decided");
        }

        @Override
        public void apply(Draft draft) {
            throw new IllegalStateException("A cut is never recorded");
        }
    }

    private final Timeline timeline;
    private final Scheduler scheduler;
    private final long inheritedInstant;
    private final long startMillis;
    private final CompletableFuture<Void> ended;
    private final Signal changes = new Signal();
    private final SlotWriter slots;
    private final Deque<Request> queue = new ArrayDeque<>();
    private CompletableFuture<Void> wakeUp = new CompletableFuture<>();
    private long dueNanos;
    private boolean hasThread = true;
    private boolean leaving;
    private volatile CompletableFuture<?> slotInFlight = CompletableFuture.completedFuture(true);
    private volatile Head head;
    private volatile long longestWriteMillis;
    private volatile OptionalLong writingSinceNanos = OptionalLong.empty();

    private Sequencer(
            Timeline timeline, Scheduler scheduler, Head head, SlotWriter slots, CompletableFuture<Void> ended) {
        this.timeline = timeline;
        this.scheduler = scheduler;
        this.head = head;
        this.inheritedInstant = head.state().instant();
        this.startMillis = scheduler.nowMillis();
        this.slots = slots;
        this.ended = ended;
    }

    /** Makes the table, with this server as its sequencer. Throws {@code unavailable} if another creation has its id. */
    public static Sequencer create(Timeline timeline, Scheduler scheduler, TableCreated created, String url) {
        Head first = timeline.publish(timeline.log()
                .create(
                        created,
                        List.of(new Fenced(url)),
                        scheduler.uniqueName(),
                        scheduler.nowMillis(),
                        puts -> scheduler.map(puts, puts.size(), put -> {
                            put.run();
                            return true;
                        })));
        CompletableFuture<Void> ended = new CompletableFuture<>();
        Sequencer sequencer = new Sequencer(timeline, scheduler, first, timeline.writer(first, ended), ended);
        sequencer.start();
        return sequencer;
    }

    /** Deposes the sequencer that {@code end} names, and records that. Throws {@code unavailable} if another server is quicker. */
    public static Sequencer takeOver(Timeline timeline, Scheduler scheduler, Head end, String url) {
        return takeOver(timeline, scheduler, end, url, 0);
    }

    /** @param firstInstant the era's. A table that is below it skips there, which every node must be able to read. */
    public static Sequencer takeOver(Timeline timeline, Scheduler scheduler, Head seen, String url, long firstInstant) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        SlotWriter slots = timeline.writer(seen, ended);
        Head end = slots.succeed(seen, seen.state().instant() < firstInstant).orElseThrow(Sequencer::deposed);
        Sequencer sequencer = new Sequencer(timeline, scheduler, end, slots, ended);
        boolean skips = end.state().instant() < firstInstant;
        if (skips) {
            // A table that has rested since an upgrade is still at its old level.
            sequencer.submit(new LevelRaised(Fenced.SKIP_LEVEL), Duration.ZERO);
        }
        CompletableFuture<Outcome> fence = sequencer.submit(
                skips ? new Fenced(url, end.state().instant(), firstInstant) : new Fenced(url), Duration.ZERO);
        sequencer.start();
        scheduler.await(fence);
        return sequencer;
    }

    private void start() {
        timeline.sequencedBy(this);
        scheduler.after(Duration.ZERO, this::run);
    }

    /** The durable state. */
    public TableState state() {
        return head.state();
    }

    /** Raised after the replies of each batch, and at the end. */
    public Signal changes() {
        return changes;
    }

    /** Completes when this sequencer has been fenced or closed. */
    public CompletableFuture<Void> ended() {
        return ended;
    }

    /** How long the write in flight has taken so far. */
    public Duration stalledFor() {
        OptionalLong since = writingSinceNanos;
        return since.isPresent() ? scheduler.since(since.getAsLong()) : Duration.ZERO;
    }

    /** A time by which an instant of {@link #state} had become durable. */
    public long durableBy(Stamp stamp) {
        return stamp.instant() <= inheritedInstant ? startMillis : stamp.timeMillis() + longestWriteMillis;
    }

    /**
     * Queues a change; changes are decided in the order of these calls. The future fails with the refusal, or with
     * {@code unavailable} if the outcome is unknown.
     *
     * @param patience how long it may wait to share a batch. Background work waits, so that commits don't queue behind it.
     */
    public CompletableFuture<Outcome> submit(Change change, Duration patience) {
        return submitTogether(List.of(change), patience).getFirst();
    }

    /** @param premise runs under the lock if the change is to be recorded, and refuses it by throwing */
    public CompletableFuture<Outcome> submit(Change change, Duration patience, Runnable premise) {
        return submit(change, patience, premise, Completion.NONE);
    }

    public CompletableFuture<Outcome> submit(
            Change change, Duration patience, Runnable premise, Completion completion) {
        return submitTogether(List.of(change), patience, premise, completion).getFirst();
    }

    /** As {@link #submit}, but in one batch, so that neither a reader nor a successor finds a state between these changes. */
    public List<CompletableFuture<Outcome>> submitTogether(List<Change> together, Duration patience) {
        return submitTogether(together, patience, () -> {}, Completion.NONE);
    }

    private List<CompletableFuture<Outcome>> submitTogether(
            List<Change> together, Duration patience, Runnable premise, Completion completion) {
        EncodedChange encoded = null;
        RuntimeException unreadable = null;
        try {
            for (Change change : together) {
                encoded = change instanceof Barrier || change instanceof Cut ? null : EncodedChange.prove(change);
            }
        } catch (RuntimeException e) {
            unreadable = e;
        }
        List<Request> requests = new ArrayList<>();
        for (Change change : together) {
            requests.add(new Request(
                    change,
                    together.size() == 1 && completion == Completion.NONE ? encoded : null,
                    unreadable,
                    Author.current(),
                    !requests.isEmpty(),
                    premise,
                    completion,
                    new CompletableFuture<>()));
        }
        long submitted = System.nanoTime();
        var unused = requests.getFirst().reply().whenComplete((_, _) -> io.tidemark.core.Trace.note("submit", together.getFirst().getClass().getSimpleName(), submitted, patience.toMillis(), 0));
        enqueue(requests, patience);
        return requests.stream().map(Request::reply).toList();
    }

    private void enqueue(List<Request> requests, Duration patience) {
        boolean wasIdle;
        CompletableFuture<Void> sleeper;
        synchronized (this) {
            if (ended.isDone() || leaving) {
                requests.forEach(request -> request.reply().completeExceptionally(deposed()));
                return;
            }
            long due = scheduler.nanoTime() + patience.toNanos();
            if (queue.isEmpty() || due - dueNanos < 0) {
                dueNanos = due;
            }
            queue.addAll(requests);
            leaving = requests.stream().anyMatch(request -> request.change().equals(LEAVING));
            sleeper = wakeUp;
            wasIdle = !hasThread;
            hasThread = true;
        }
        sleeper.complete(null);
        if (wasIdle) {
            // A thread that the caller started would share the limits of its request.
            scheduler.after(Duration.ZERO, this::run);
        }
    }

    /** A change is about to come, so the checks that a quiet spell calls for can run while it is prepared. */
    public void expectChange() {
        slots.lookAhead(head);
    }

    /** Makes everything queued so far durable, and confirms that nobody else has written since. */
    public CompletableFuture<Outcome> flush() {
        return submit(new Barrier(), Duration.ZERO);
    }

    /** Returns the latest head. A checkpoint of it lets a trim take every slot up to it. */
    public Head cut() {
        Cut cut = new Cut(new CompletableFuture<>());
        scheduler.await(submit(cut, Duration.ZERO));
        return scheduler.await(cut.head);
    }

    /** Records that the table has no sequencer, after all that is queued, and takes nothing more. */
    public CompletableFuture<Outcome> leave() {
        return submit(LEAVING, Duration.ZERO);
    }

    /** Empty if this sequencer has ended. */
    CompletableFuture<Optional<Vouch>> vouch() {
        return slotInFlight.thenApply(_ -> {
            long slot = head.slot();
            return slots.term().filter(_ -> !ended.isDone()).map(term -> new Vouch(term, slot, List.of()));
        });
    }

    @Override
    public void close() {
        ended.complete(null);
        List<Request> abandoned;
        CompletableFuture<Void> sleeper;
        synchronized (this) {
            abandoned = List.copyOf(queue);
            queue.clear();
            sleeper = wakeUp;
        }
        sleeper.complete(null);
        abandoned.forEach(request -> request.reply().completeExceptionally(deposed()));
        changes.raise();
    }

    private void run() {
        List<Request> batch = List.of();
        boolean idle = false;
        try {
            while (!ended.isDone() && !idle && timed(() -> slots.open(head))) {
                batch = nextBatch();
                if (batch.isEmpty()) {
                    idle = leaveIfIdle();
                } else if (!commitAndCut(batch)) {
                    break;
                }
            }
        } catch (RuntimeException e) {
            // Only the closing of its scheduler interrupts it.
            if (!(e.getCause() instanceof InterruptedException)) {
                LOG.warn("The sequencer of table {} stops", state().name(), e);
            }
        } finally {
            if (!idle) {
                close();
                batch.forEach(request -> request.reply().completeExceptionally(deposed()));
            }
        }
    }

    private synchronized boolean leaveIfIdle() {
        hasThread = !queue.isEmpty();
        return !hasThread;
    }

    private List<Request> nextBatch() {
        CompletableFuture<Void> signal = new CompletableFuture<>();
        Duration wait;
        synchronized (this) {
            wait = queue.isEmpty() ? IDLE_WAIT : Duration.ofNanos(dueNanos - scheduler.nanoTime());
            if (!wait.isPositive() || ended.isDone()) {
                // A change that is encoded already goes alone.
                long small = queue.stream()
                        .limit(MAX_BATCH_CHANGES)
                        .takeWhile(request -> request.encoded() == null)
                        .count();
                List<Request> batch = new ArrayList<>();
                while (!queue.isEmpty()
                        && (batch.size() < Math.max(1, small) || queue.element().joinsPrevious())) {
                    batch.add(queue.remove());
                }
                return batch;
            }
            wakeUp = signal;
        }
        scheduler.awaitDone(signal, wait);
        return List.of();
    }

    private boolean commitAndCut(List<Request> batch) {
        Map<Boolean, List<Request>> byBeingACut =
                batch.stream().collect(Collectors.partitioningBy(request -> request.change() instanceof Cut));
        List<Request> others = Objects.requireNonNull(byBeingACut.get(false));
        if (!others.isEmpty() && !commit(others)) {
            return false;
        }
        for (Request request : Objects.requireNonNull(byBeingACut.get(true))) {
            if (!timed(() -> slots.open(head) && slots.cut(head))) {
                return false;
            }
            ((Cut) request.change()).head.complete(head);
            request.reply().complete(new Outcome(head.state().instant(), false, head.state(), Duration.ZERO));
        }
        return true;
    }

    private boolean timed(BooleanSupplier writing) {
        writingSinceNanos = OptionalLong.of(scheduler.nanoTime());
        boolean done = writing.getAsBoolean();
        writingSinceNanos = OptionalLong.empty();
        return done;
    }

    /** Returns false if another server has written to the log, or may have. */
    private boolean commit(List<Request> requests) {
        long startNanos = scheduler.nanoTime();
        long timeMillis = PassedTime.stampFor(head.state(), scheduler.nowMillis());
        TableState state = head.state();
        List<Change> changes = new ArrayList<>();
        Map<Integer, String> callers = new TreeMap<>();
        List<Reply> replies = new ArrayList<>();
        for (Request request : requests) {
            try {
                Verdict verdict = StateMachine.decide(state, request.change());
                if (verdict instanceof Verdict.Accepted) {
                    request.premise().run();
                    Change change = request.completion().complete(request.change(), state);
                    timeline.log().checkWritable(state, change);
                    if (request.unreadable() != null) {
                        throw request.unreadable();
                    }
                    state = StateMachine.apply(state, change, timeMillis, request.caller());
                    request.completion().applied(state);
                    if (request.caller() != null) {
                        callers.put(changes.size(), request.caller());
                    }
                    changes.add(change);
                }
                long instant = verdict instanceof Verdict.AlreadyDone done ? done.instant() : state.instant();
                TableState after = state;
                replies.add(lockTime -> request.reply()
                        .complete(new Outcome(instant, verdict instanceof Verdict.Accepted, after, lockTime)));
            } catch (RuntimeException refusal) {
                replies.add(lockTime -> request.reply().completeExceptionally(refusal));
            }
        }
        writingSinceNanos = OptionalLong.of(startNanos);
        // A refusal rests on the state too, so even a batch with no record must show that this is still the log's end.
        boolean durable = changes.isEmpty()
                ? isTheEnd()
                : append(
                        new Batch(
                                Head.tokenFor(state, scheduler.uniqueName()),
                                head.token(),
                                timeMillis,
                                changes,
                                callers),
                        requests.getFirst().encoded(),
                        state);
        writingSinceNanos = OptionalLong.empty();
        io.tidemark.core.Trace.note("slot", requests.stream().map(r -> r.change().getClass().getSimpleName()).distinct().sorted().collect(Collectors.joining("+")), startNanos, 0, 0);
        if (durable) {
            Duration lockTime = scheduler.since(startNanos);
            replies.forEach(reply -> reply.send(lockTime));
            this.changes.raise();
        }
        return durable;
    }

    private boolean isTheEnd() {
        return new RequestRepeater(scheduler, ended)
                .promptly(() -> Optional.of(timeline.fresh().slot() == head.slot()));
    }

    private boolean append(Batch batch, @Nullable EncodedChange encoded, TableState after) {
        byte[] bytes = encoded == null ? TableLog.encode(batch) : TableLog.encode(batch, encoded);
        Head next = new Head(head.slot() + 1, batch.token(), after);
        CompletableFuture<Boolean> landed = new CompletableFuture<>();
        slotInFlight = landed;
        try {
            if (slots.write(head, next, bytes)) {
                longestWriteMillis = Math.max(longestWriteMillis, stalledFor().toMillis());
                // Commands answer from the head, and their callers then read on other servers.
                timeline.tellOthers(next, bytes);
                if (batch.changes().contains(LEAVING)) {
                    // Or its jobs would fail for good, for the loss of their pins.
                    ended.complete(null);
                }
                head = next;
                timeline.publish(head);
            }
            return head.slot() == next.slot();
        } finally {
            if (head.slot() < next.slot()) {
                // The slot may be stored all the same, so this term can vouch for nothing more.
                ended.complete(null);
            }
            landed.complete(true);
        }
    }

    private static TidemarkException deposed() {
        return ErrorCode.UNAVAILABLE.error("This server no longer sequences the table, so the outcome is unknown");
    }
}
